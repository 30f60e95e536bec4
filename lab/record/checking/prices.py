"""Reads the boxes of `prices.bin`, as docs/guide/cost.md describes it."""
import struct

HEADER = struct.Struct(">12sBBI")


def boxes(data: bytes) -> list[tuple[list[float], int, float]]:
    """Each one's south, west, north and east, its thousandths of weight, and its price."""
    (_, _, decimal, count), position, codes, found = HEADER.unpack_from(data), HEADER.size, [0, 0], []

    def number() -> int:
        nonlocal position
        value = shift = 0
        while True:
            byte, position = data[position], position + 1
            value, shift = value | (byte & 127) << shift, shift + 7
            if byte < 128:
                return (value >> 1) ^ -(value & 1)

    def coordinate(axis: int) -> float:
        codes[axis] += number()
        return codes[axis] / 1e7 if decimal else struct.unpack(">d", (codes[axis] % 2**64).to_bytes(8))[0]

    for _ in range(count):
        box, weight = [coordinate(axis) for axis in (0, 1, 0, 1)], number()
        found.append((box, weight, struct.unpack(">d", data[position:position + 4] + bytes(4))[0]))
        position += 4
    return found
