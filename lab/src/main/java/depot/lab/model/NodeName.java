package depot.lab.model;

/// The model's nodes.
enum NodeName {
  A,
  B,
  C,
  D,
  E
}
