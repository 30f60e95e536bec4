import depot.KCenter;
import depot.client.ClusterConnection;
import depot.client.PartitionClient;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Question;

/// For clients.py. `solve FILE` uses the library. `save URLS` uses the client, and reads lines of
/// an id and a file.
void main(String[] arguments) throws Exception {
  if (arguments[0].equals("solve")) {
    solve(read(arguments[1]));
    return;
  }
  var urls = Stream.of(arguments[1].split(",")).map(URI::create).toArray(URI[]::new);
  try (var cluster = ClusterConnection.to(urls)) {
    var partitions = new PartitionClient(cluster);
    for (String line; (line = IO.readln()) != null; Thread.sleep(300)) {
      String[] words = line.split(" ");
      IO.println(partitions.save(0, words[0], read(words[1])).drops());
    }
  }
}

void solve(Points points) {
  var plan = KCenter.of(points).solve(Question.sites(4).within(Duration.ofSeconds(1)));
  double[] moved = points.coordinates().clone();
  moved[0] += 5;
  int aboutTrue = KCenter.verify(plan, points).size();
  int aboutFalse = KCenter.verify(plan, new Points(Space.GEO, moved)).size();
  IO.println(plan.radius() + " " + plan.lowerBound() + " " + aboutTrue + " " + aboutFalse);
  for (int site = 0; site < plan.sites().size(); site++) {
    IO.println(plan.sites().coordinate(site, 0) + " " + plan.sites().coordinate(site, 1));
  }
}

Points read(String file) throws IOException {
  var rows = Files.readAllLines(Path.of(file)).stream().skip(1);
  var numbers = rows.flatMap(row -> Stream.of(row.split(",")));
  return new Points(Space.GEO, numbers.mapToDouble(Double::parseDouble).toArray());
}
