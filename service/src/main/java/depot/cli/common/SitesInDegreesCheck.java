package depot.cli.common;

import depot.files.DropFile;
import depot.files.DropFiles;
import depot.formats.BadInputException;
import depot.formats.ColumnHeader;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/// Refuses a table of sites in degrees for drops on a plane, where they would stand at the origin.
final class SitesInDegreesCheck {
  private final Map<DropFile, DegreesOnPlaneCheck> tables = new LinkedHashMap<>();
  private final Set<DropFile> geometries = new HashSet<>();

  /// Takes sites whose columns the user has not named.
  void add(DropFiles.Chunk sites) {
    tables
        .computeIfAbsent(sites.file(), _ -> new DegreesOnPlaneCheck())
        .add(sites.drops().places());
    if (ColumnHeader.inferSpace(List.copyOf(sites.texts().getFirst().coordinates())).isEmpty()) {
      geometries.add(sites.file());
    }
  }

  void requireLike(DegreesOnPlaneCheck drops) {
    refuse(_ -> drops.looksProjected());
  }

  /// For drops that are not seen. Columns `x,y` say that a plane is meant, and a geometry does not.
  void requireNoGeometry() {
    refuse(geometries::contains);
  }

  private void refuse(Predicate<DropFile> among) {
    tables.forEach((file, sites) -> {
      if (among.test(file) && sites.suspicion().isPresent() && !sites.beginsAtOrigin()) {
        throw new BadInputException(
            file.toString(),
            "its sites look like degrees, but the drops are on a plane. Convert them to the drops' units; if they are in those already, name their columns with --columns");
      }
    });
  }
}
