package depot.cluster.rpc;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;

/// A Raft group of one cluster: the catalog's, or a shard's. In JSON and text it is its number.
public record GroupId(@JsonValue int number) implements Comparable<GroupId> {
  public static final GroupId CATALOG = new GroupId(-1);

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static GroupId of(int number) {
    return new GroupId(number);
  }

  public boolean isCatalog() {
    return equals(CATALOG);
  }

  @Override
  public int compareTo(GroupId other) {
    return Integer.compare(number, other.number);
  }

  @Override
  public String toString() {
    return Integer.toString(number);
  }
}
