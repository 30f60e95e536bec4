package depot.files;

import depot.formats.ParsedRows;
import depot.formats.RowRules;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;

/// How one pass over some files reads them. Its functions are called from many threads.
///
/// @param keepRejects and the next two are as in [RowRules]
/// @param warnings gets a message for input that is suspect but allowed
/// @param parsed gets all of each chunk's rows, the rejected ones too, before the drops go on
public record ReadOptions(
    boolean keepRejects,
    Function<DropFile, RowRules.Edition> edition,
    BooleanSupplier planar,
    Consumer<String> warnings,
    BiConsumer<DropFile, ParsedRows> parsed) {
  /// A bad row is an error, and positions on the Earth are read as `geo`.
  public static ReadOptions strict(Consumer<String> warnings) {
    return new ReadOptions(
        false, _ -> RowRules.Edition.CURRENT, () -> false, warnings, (_, _) -> {});
  }

  RowRules rulesFor(DropFile file) {
    return new RowRules(keepRejects, edition.apply(file), planar, EpsgCatalog.INSTANCE);
  }
}
