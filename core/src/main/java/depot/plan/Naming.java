package depot.plan;

import org.jspecify.annotations.Nullable;

/// What a plan and its sites are to be called. No search reads it.
///
/// @param name under which a cluster keeps the plan, or null
/// @param columns names and other columns of the given sites, which the plan passes on
@SuppressWarnings("exports") // Users need not have the nullness annotations.
public record Naming(@Nullable String name, SiteColumns.Given columns) {
  /// An unnamed plan, whose sites are only numbered.
  public static final Naming NONE = new Naming(null, SiteColumns.Given.NONE);

  /// Checks the name.
  public Naming {
    Arguments.require(
        name == null || name.matches("[A-Za-z0-9][A-Za-z0-9._-]{0,63}"),
        "name",
        name,
        "1 to 64 letters, digits, dots, dashes and underscores");
  }
}
