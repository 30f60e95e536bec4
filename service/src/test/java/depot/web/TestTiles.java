package depot.web;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.awt.image.BufferedImage;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HexFormat;
import javax.imageio.ImageIO;

/// Basemaps of one colour, by which a screenshot shows that they were drawn.
final class TestTiles {
  static final int PICTURE_COLOUR = 0xe0ffe0;

  /// That of Protomaps' light style.
  static final int WATER_COLOUR = 0x80deea;

  /// A Mapbox vector tile with the layer `water`, which one polygon fills.
  private static final byte[] WATER_TILE =
      HexFormat.of()
          .parseHex("1a2078020a05776174657212121803220e0900001a804000008040ff3f000f288020");

  private static final int HEADER_BYTES = 127;

  private TestTiles() {}

  static byte[] picture() {
    var pixel = new BufferedImage(1, 1, BufferedImage.TYPE_INT_RGB);
    pixel.setRGB(0, 0, PICTURE_COLOUR);
    var bytes = new ByteArrayOutputStream();
    try {
      ImageIO.write(pixel, "png", bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  /// An uncompressed PMTiles archive, in which every tile down to zoom 13 is the same water.
  static byte[] archiveOfWater() {
    // One entry: tile 0, a run of 2^27 tiles as a varint, the length, and the offset plus one.
    byte[] directory = {1, 0, -128, -128, -128, 64, (byte) WATER_TILE.length, 1};
    int tileAt = HEADER_BYTES + directory.length;
    ByteBuffer bytes =
        ByteBuffer.allocate(tileAt + WATER_TILE.length).order(ByteOrder.LITTLE_ENDIAN);
    bytes.put("PMTiles\3".getBytes(US_ASCII)).putLong(HEADER_BYTES).putLong(directory.length);
    bytes.position(56).putLong(tileAt).putLong(WATER_TILE.length);
    // Clustered; no compression of directories or tiles; vector tiles; the zooms; the bounds.
    bytes.position(96).put(new byte[] {1, 1, 1, 1, 0, 13});
    bytes.putInt(-1_800_000_000).putInt(-850_000_000).putInt(1_800_000_000).putInt(850_000_000);
    return bytes.position(HEADER_BYTES).put(directory).put(WATER_TILE).array();
  }
}
