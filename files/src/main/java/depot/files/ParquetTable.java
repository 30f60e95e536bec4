package depot.files;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import depot.formats.CsvRowParser;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;
import org.xerial.snappy.Snappy;

/// Parquet. Each block is a row group, with one plain page in Snappy for each column. See
/// journal/decisions/assigning-rows.md for why no library's writer is used.
public final class ParquetTable implements TableFormat {
  private static final byte[] MAGIC = "PAR1".getBytes(US_ASCII);

  private final List<RowGroup> groups = new ArrayList<>();
  private List<Column> columns = List.of();
  private long position = MAGIC.length;

  @Override
  public void begin(List<Column> all, OutputStream file) throws IOException {
    ParquetPageCheck.loadCodec(dev.hardwood.metadata.CompressionCodec.SNAPPY);
    columns = all;
    file.write(MAGIC);
  }

  @Override
  public Block newBlock(int rows) {
    return new Group(rows);
  }

  @Override
  public void end(OutputStream file) throws IOException {
    var schema =
        new ArrayList<>(List.of(new SchemaElement("schema").setNum_children(columns.size())));
    for (Column column : columns) {
      schema.add(
          new SchemaElement(column.name())
              .setType(typeOf(column.kind()))
              .setRepetition_type(FieldRepetitionType.OPTIONAL)
              .setConverted_type(
                  switch (column.kind()) {
                    case TEXT -> ConvertedType.UTF8;
                    case DATE -> ConvertedType.DATE;
                    case WHOLE, REAL, FLAG -> null;
                  }));
    }
    long rows = groups.stream().mapToLong(RowGroup::getNum_rows).sum();
    var footer = new ByteArrayOutputStream();
    Util.writeFileMetaData(
        new FileMetaData(1, schema, rows, groups).setCreated_by("depot"), footer);
    footer.writeTo(file);
    file.write(
        ByteBuffer.allocate(8).order(LITTLE_ENDIAN).putInt(footer.size()).put(MAGIC).array());
  }

  private static Type typeOf(Kind kind) {
    return switch (kind) {
      case TEXT -> Type.BYTE_ARRAY;
      case WHOLE -> Type.INT64;
      case REAL -> Type.DOUBLE;
      case FLAG -> Type.BOOLEAN;
      case DATE -> Type.INT32;
    };
  }

  /// The values of one column of a block.
  private static final class Page {
    final BitSet absent = new BitSet();
    final BitSet flags = new BitSet();
    int flagCount;
    ByteBuffer values;

    Page(int rows) {
      values = ByteBuffer.allocate(Long.BYTES * rows).order(LITTLE_ENDIAN);
    }

    ByteBuffer withRoom(int bytes) {
      if (values.remaining() < bytes) {
        int capacity = 2 * values.capacity() + bytes;
        values = ByteBuffer.allocate(capacity).order(LITTLE_ENDIAN).put(values.flip());
      }
      return values;
    }

    /// The length of the definition levels, those as one bit-packed run, and the values.
    byte[] plain(int rows) {
      withRoom(flagCount).put(packed(flags, flagCount));
      absent.flip(0, rows);
      byte[] levels = packed(absent, rows);
      var run = new ByteArrayOutputStream();
      for (int header = levels.length << 1 | 1; header > 0; header >>= 7) {
        run.write((header & 0x7F) | (header > 0x7F ? 0x80 : 0));
      }
      run.writeBytes(levels);
      return ByteBuffer.allocate(Integer.BYTES + run.size() + values.position())
          .order(LITTLE_ENDIAN)
          .putInt(run.size())
          .put(run.toByteArray())
          .put(values.flip())
          .array();
    }

    private static byte[] packed(BitSet bits, int count) {
      return Arrays.copyOf(bits.toByteArray(), Math.ceilDiv(count, Byte.SIZE));
    }
  }

  private final class Group implements Block {
    private final Page[] pages = new Page[columns.size()];
    private final Set<Integer> misfits = new TreeSet<>();
    private int column;
    private int rows;

    Group(int expectedRows) {
      Arrays.setAll(pages, _ -> new Page(expectedRows));
    }

    @Override
    public void text(char[] chars, int offset, int length) {
      Kind kind = columns.get(column).kind();
      if (length == 0) {
        pages[column++].absent.set(rows);
      } else if (kind == Kind.REAL) {
        double value = CsvRowParser.parseDecimal(chars, offset, length);
        if (Double.isNaN(value)) {
          parse(kind, new String(chars, offset, length));
        } else {
          real(value);
        }
      } else {
        parse(kind, new String(chars, offset, length));
      }
    }

    @Override
    public void value(@Nullable Object value) {
      Kind kind = columns.get(column).kind();
      switch (value) {
        case Double number when kind == Kind.REAL -> real(number);
        case Long number when kind == Kind.WHOLE -> whole(number);
        case null, default -> text(RowValues.textOf(value));
      }
    }

    private void parse(Kind kind, String text) {
      try {
        if (kind == Kind.TEXT) {
          byte[] bytes = text.getBytes(UTF_8);
          pages[column++].withRoom(Integer.BYTES + bytes.length).putInt(bytes.length).put(bytes);
        } else if (kind == Kind.REAL && text.matches("NaN|-?Infinity")) {
          real(Double.parseDouble(text));
        } else if (kind == Kind.WHOLE && Long.toString(Long.parseLong(text)).equals(text)) {
          whole(Long.parseLong(text));
        } else if (kind == Kind.FLAG && (text.equals("true") || text.equals("false"))) {
          flag(text.equals("true"));
        } else if (kind == Kind.DATE) {
          int day = Math.toIntExact(LocalDate.parse(text).toEpochDay());
          pages[column++].withRoom(Integer.BYTES).putInt(day);
        } else {
          misfits.add(column++);
        }
      } catch (NumberFormatException | DateTimeParseException | ArithmeticException _) {
        misfits.add(column++);
      }
    }

    @Override
    public void whole(long value) {
      pages[column++].withRoom(Long.BYTES).putLong(value);
    }

    @Override
    public void real(double value) {
      pages[column++].withRoom(Double.BYTES).putDouble(value);
    }

    @Override
    public void flag(boolean value) {
      Page page = pages[column++];
      page.flags.set(page.flagCount++, value);
    }

    @Override
    public void endRow() {
      column = 0;
      rows++;
    }

    @Override
    public Set<Integer> misfits() {
      return misfits;
    }

    @Override
    public Encoded encode() throws IOException {
      var bytes = new ByteArrayOutputStream();
      var group = new RowGroup(new ArrayList<>(), 0, rows);
      for (int index = 0; index < pages.length; index++) {
        int start = bytes.size();
        byte[] plain = pages[index].plain(rows);
        byte[] packed = Snappy.compress(plain);
        Util.writePageHeader(
            new PageHeader(PageType.DATA_PAGE, plain.length, packed.length)
                .setData_page_header(
                    new DataPageHeader(rows, Encoding.PLAIN, Encoding.RLE, Encoding.RLE)),
            bytes);
        long plainBytes = bytes.size() - start + (long) plain.length;
        bytes.write(packed);
        group.total_byte_size += plainBytes;
        group.addToColumns(
            new ColumnChunk(0)
                .setMeta_data(
                    new ColumnMetaData(
                        typeOf(columns.get(index).kind()),
                        List.of(Encoding.PLAIN, Encoding.RLE),
                        List.of(columns.get(index).name()),
                        CompressionCodec.SNAPPY,
                        rows,
                        plainBytes,
                        bytes.size() - start,
                        start)));
      }
      return file -> {
        group.getColumns().forEach(chunk -> chunk.getMeta_data().data_page_offset += position);
        groups.add(group);
        position += bytes.size();
        bytes.writeTo(file);
      };
    }
  }
}
