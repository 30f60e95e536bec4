package depot.formats;

/// A row that is not a drop, and was set aside.
///
/// @param line where it begins; in Parquet, the row's number from 1
/// @param row as it is in the file; in Parquet, the columns that were read
public record RejectedRow(String source, long line, String reason, String row) {}
