/// Solves k-center problems, with a certificate of how near to the optimum each answer is. Start at
/// [depot.KCenter].
///
/// Only the exported packages are meant for users. The client and the service use the others too,
/// so they load this jar from the class path.
module depot.core {
  requires jdk.management;
  requires static org.jspecify;

  exports depot;
  exports depot.geometry;
  exports depot.plan;
}
