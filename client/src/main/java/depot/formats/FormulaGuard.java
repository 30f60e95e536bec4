package depot.formats;

import depot.plan.SiteCodes;
import java.util.regex.Pattern;

/// Keeps a spreadsheet from running a text in CSV as a formula, by an apostrophe in front.
public final class FormulaGuard {
  /// With either decimal mark, and any groups.
  private static final Pattern NUMBER =
      Pattern.compile("\\s*+[-+]?[.,]?\\d[\\d.,]*+([eE][-+]?\\d++)?\\s*+");

  private FormulaGuard() {}

  /// The cell for a text. A number stays a number.
  public static String cell(String text) {
    return isFormula(text) ? "'" + text : text;
  }

  /// The same for a file that is read back: [#text] undoes it, even if the text had apostrophes.
  static String reversibleCell(String text) {
    return isFormula(afterApostrophes(text)) ? "'" + text : text;
  }

  /// The text of a cell in a plan's `sites.csv`.
  public static String text(String cell) {
    return cell.startsWith("'") && isFormula(afterApostrophes(cell)) ? cell.substring(1) : cell;
  }

  private static String afterApostrophes(String text) {
    return text.startsWith("'") ? text.replaceFirst("'++", "") : text;
  }

  private static boolean isFormula(String text) {
    return !text.isEmpty()
        && !Character.isLetterOrDigit(text.charAt(0))
        && !NUMBER.matcher(text).matches()
        && SiteCodes.startsLikeAFormula(text);
  }
}
