package depot.store;

/// How an opening is kept from counting rows a second time. It applies only to a load that claims
/// no rows yet. New ones go last: the order is the encoding.
public enum RepeatCheck {
  /// Its sender has said that it repeats rows, or the cluster is below format level 8.
  NONE,
  /// It is refused if another load has its very rows.
  SAME_ROWS,
  /// It is refused in any case, since drops have been found on its days. Only the log can tell that
  /// they are not its own, which a second sender has saved meanwhile.
  DAYS_HAVE_DROPS
}
