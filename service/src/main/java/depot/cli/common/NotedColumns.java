package depot.cli.common;

import com.fasterxml.jackson.annotation.JsonInclude;
import depot.formats.BadInputException;
import depot.formats.PlanFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/// `columns.json`: the options by which a plan read its files of drops, if not the usual ones.
///
/// @param files the last names of the paths that it was given
public record NotedColumns(
    @Nullable List<String> files,
    @Nullable String columns,
    @Nullable String partitionColumn,
    @Nullable String countColumn,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String weightColumn,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String dateColumn,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String dateFormat,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String date,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String timeZone) {
  private static final NotedColumns NONE =
      new NotedColumns(null, null, null, null, null, null, null, null, null);

  public static NotedColumns in(Path planDirectory) {
    Path note = planDirectory.resolve(PlanFiles.COLUMNS);
    try {
      NotedColumns noted =
          Files.exists(note) ? JsonMapper.shared().readValue(note, NotedColumns.class) : null;
      // Earlier releases also noted the columns of a table of sites, with no files of drops.
      return noted == null || List.of().equals(noted.files()) ? NONE : noted;
    } catch (JacksonException bad) {
      throw new BadInputException(note.toString(), "it is damaged; delete it, and give --columns");
    }
  }
}
