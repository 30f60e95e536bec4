package depot.files;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hardwood.InputFile;
import dev.hardwood.internal.metadata.PageHeader;
import dev.hardwood.internal.thrift.OffsetIndexReader;
import dev.hardwood.internal.thrift.PageHeaderReader;
import dev.hardwood.internal.thrift.ThriftCompactReader;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.PageLocation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/// Checks the headers of a column's pages against the footer before Hardwood sees them, as it
/// trusts their sizes: a page that overruns its chunk makes it spin for ever, and Snappy's native
/// code writes as many bytes as the page says, whatever room it was given.
final class ParquetPageCheck {
  private ParquetPageCheck() {}

  /// A file ends with its footer, the footer's length, and `PAR1`.
  static void checkFooter(InputFile file) throws IOException {
    long end = file.length() - 2 * Integer.BYTES;
    require(end >= 0, "it is too short");
    ByteBuffer tail = file.readRange(end, 2 * Integer.BYTES).slice().order(LITTLE_ENDIAN);
    int length = tail.getInt();
    require(
        UTF_8.decode(tail).toString().equals("PAR1") && length >= 0 && length <= end,
        "it does not end with a plain footer");
    ThriftSizeCheck.checked("footer", file.readRange(end - length, length));
  }

  /// @param rows of the chunk's row group; the column has one value in each
  static void check(InputFile file, ColumnChunk chunk, long rows) throws IOException {
    ColumnMetaData column = chunk.metaData();
    require(column.numValues() == rows, "a column's length differs from its row group's");
    if (rows == 0) {
      return;
    }
    ByteBuffer pages =
        file.readRange(chunk.chunkStartOffset(), Math.toIntExact(column.totalCompressedSize()))
            .slice();
    long values = 0;
    var found = new ArrayList<PageLocation>();
    while (values < rows) {
      int start = pages.position();
      var thrift = new ThriftCompactReader(ThriftSizeCheck.checked("page", pages));
      PageHeader page = PageHeaderReader.read(thrift);
      pages.position(pages.position() + thrift.getBytesRead());
      checkSizes(page, pages, column);
      if (page.dataPageHeader() != null || page.dataPageHeaderV2() != null) {
        found.add(
            new PageLocation(
                chunk.chunkStartOffset() + start,
                thrift.getBytesRead() + page.compressedPageSize(),
                values));
      }
      values += valuesIn(page);
      pages.position(pages.position() + page.compressedPageSize());
    }
    require(values == rows, "the pages of a column hold more values than it has");
    if (chunk.offsetIndexOffset() != null) {
      checkIndex(file, chunk, found);
    }
  }

  /// @param rest of the column, from the page's body on
  private static void checkSizes(PageHeader page, ByteBuffer rest, ColumnMetaData column)
      throws IOException {
    require(page.compressedPageSize() <= rest.remaining(), "a page overruns its column");
    require(
        page.uncompressedPageSize() <= column.totalUncompressedSize(),
        "a page is larger than its column");
    if (column.codec() == CompressionCodec.SNAPPY) {
      checkSnappy(page, rest.slice(rest.position(), page.compressedPageSize()));
    }
  }

  private static void checkIndex(InputFile file, ColumnChunk chunk, List<PageLocation> found)
      throws IOException {
    var index =
        new ThriftCompactReader(
            ThriftSizeCheck.checked(
                "index", file.readRange(chunk.offsetIndexOffset(), chunk.offsetIndexLength())));
    require(
        OffsetIndexReader.read(index).pageLocations().equals(found),
        "an index disagrees with its column's pages");
  }

  private static int valuesIn(PageHeader page) throws IOException {
    return switch (page.type()) {
      case DATA_PAGE -> page.dataPageHeader().numValues();
      case DATA_PAGE_V2 -> page.dataPageHeaderV2().numValues();
      case INDEX_PAGE -> 0;
      case DICTIONARY_PAGE -> {
        require(
            page.dictionaryPageHeader().numValues() <= page.uncompressedPageSize(),
            "a dictionary overruns its page");
        yield 0;
      }
    };
  }

  /// A page of the second version keeps its levels in front, uncompressed.
  private static void checkSnappy(PageHeader page, ByteBuffer body) throws IOException {
    var second = page.type() == PageHeader.PageType.DATA_PAGE_V2 ? page.dataPageHeaderV2() : null;
    int levels =
        second == null
            ? 0
            : Math.addExact(
                second.definitionLevelsByteLength(), second.repetitionLevelsByteLength());
    if ((second == null || second.isCompressed()) && body.position(levels).hasRemaining()) {
      long length = new ThriftCompactReader(body.slice()).readVarint();
      require(length == page.uncompressedPageSize() - levels, "a page's two lengths differ");
    }
  }

  private static void require(boolean holds, String fault) throws IOException {
    if (!holds) {
      throw new IOException(fault);
    }
  }
}
