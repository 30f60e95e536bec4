package depot.formats;

import java.io.EOFException;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.zip.ZipException;

/// Input that its author must correct. The message is one line that says where, and what is there.
public final class BadInputException extends IllegalArgumentException {
  /// What is wrong, for a caller that can offer a way around it.
  public enum Fault {
    /// One row. The others could still be read.
    ROW,
    /// The columns of the coordinates were not found.
    COLUMNS,
    /// It can be read, but perhaps not as it was meant. Read literally, it may be a saved load.
    DOUBT,
    OTHER
  }

  private static final int MAX_QUOTED_CHARS = 80;

  private final String source;
  private final long line;
  private final String reason;
  private final Fault fault;
  private final long headerLine;

  public BadInputException(String source, String reason) {
    this(source, 0, reason);
  }

  BadInputException(String source, long line, String reason) {
    this(source, line, reason, Fault.OTHER);
  }

  public BadInputException(String source, long line, String reason, Fault fault) {
    this(source, line, reason, fault, Long.MAX_VALUE);
  }

  private BadInputException(String source, long line, String reason, Fault fault, long headerLine) {
    super(source + (line > 0 ? ":" + line : "") + ": " + reason);
    this.source = source;
    this.fault = fault;
    this.line = line;
    this.reason = reason;
    this.headerLine = headerLine;
  }

  public BadInputException withAdvice(String advice) {
    return new BadInputException(source, line, reason + "; " + advice, fault, headerLine);
  }

  BadInputException atLine(long number) {
    return new BadInputException(source, number, reason, fault);
  }

  BadInputException below(ColumnHeader header) {
    return new BadInputException(source, line, reason, fault, header.layout().headerLine());
  }

  /// From 1 for the line after the header, or 0 if the fault is not known to be below that.
  public long row() {
    return Math.max(0, line - headerLine);
  }

  /// The file or the document that is at fault.
  public String source() {
    return source;
  }

  public Fault fault() {
    return fault;
  }

  /// From 1, or 0 if no one line is at fault.
  public long line() {
    return line;
  }

  public String reason() {
    return reason;
  }

  public static BadInputException unreadable(String source, IOException cause) {
    return new BadInputException(
        source,
        switch (cause) {
          case NoSuchFileException _ -> "there is no such file";
          case AccessDeniedException _ -> "permission to read it is denied";
          case EOFException _ -> "it is cut off in the middle of its gzip";
          case CharacterCodingException _ -> "its UTF-16 is damaged or cut off";
          case ZipException _ -> "its gzip is damaged: " + cause.getMessage();
          default -> "cannot be read: " + cause.getMessage();
        });
  }

  /// Text from the input, made short and safe enough for one line of a terminal.
  public static String quote(String text) {
    String start =
        text.length() <= MAX_QUOTED_CHARS ? text : text.substring(0, MAX_QUOTED_CHARS) + "...";
    return "'" + start.replaceAll("[\\p{Cc}\\p{Zl}\\p{Zp}]", "?") + "'";
  }
}
