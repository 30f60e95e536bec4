"""The simplest Parquet file: one row group of plain, required doubles. Its metadata is in Thrift's compact protocol."""
import struct

I32, I64, TEXT, LIST, STRUCT = 5, 6, 8, 9, 12
DOUBLE, PLAIN, RLE = 5, 0, 3


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def value(kind, content):
    """A struct is {field: (kind, content)}, and a list is (kind, items), of under 15 items."""
    if kind == TEXT:
        return varint(len(content)) + content.encode()
    if kind == LIST:
        return bytes([len(content[1]) << 4 | content[0]]) + b"".join(value(content[0], item) for item in content[1])
    if kind == STRUCT:
        return b"".join(bytes([field - previous << 4 | content[field][0]]) + value(*content[field])
                        for previous, field in zip([0, *content], content)) + b"\0"
    return varint(2 * content)


def parquet(names, rows):
    body, chunks, count = b"PAR1", [], len(rows)
    for name, column in zip(names, zip(*rows)):
        layout = {1: (I32, count), 2: (I32, PLAIN), 3: (I32, RLE), 4: (I32, RLE)}
        page = value(STRUCT, {1: (I32, 0), 2: (I32, 8 * count), 3: (I32, 8 * count), 5: (STRUCT, layout)})
        page += struct.pack(f"<{count}d", *column)
        chunks.append({2: (I64, len(body)), 3: (STRUCT, {
            1: (I32, DOUBLE), 2: (LIST, (I32, [PLAIN])), 3: (LIST, (TEXT, [name])), 4: (I32, 0), 5: (I64, count),
            6: (I64, len(page)), 7: (I64, len(page)), 9: (I64, len(body))})})
        body += page
    schema = [{4: (TEXT, "drop"), 5: (I32, len(names))}, *({1: (I32, DOUBLE), 3: (I32, 0), 4: (TEXT, name)} for name in names)]
    group = {1: (LIST, (STRUCT, chunks)), 2: (I64, len(body) - 4), 3: (I64, count)}
    footer = value(STRUCT, {1: (I32, 1), 2: (LIST, (STRUCT, schema)), 3: (I64, count), 4: (LIST, (STRUCT, [group]))})
    return body + footer + struct.pack("<I", len(footer)) + b"PAR1"
