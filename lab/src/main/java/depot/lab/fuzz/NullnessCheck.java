package depot.lab.fuzz;

import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// Checks a decoded value's nullness annotations: the static checks trust that nothing is null
/// unless marked.
public final class NullnessCheck {
  private NullnessCheck() {}

  public static void require(@Nullable Object value) throws ReflectiveOperationException {
    switch (value) {
      case null ->
          FuzzTarget.require(false, "a decoded value has no null where its type allows none");
      case Optional<?> optional -> require(optional.stream().toList());
      case Map<?, ?> map -> require(map.values());
      case Collection<?> elements -> {
        for (Object element : elements) {
          require(element);
        }
      }
      case Record record -> requireComponents(record);
      default -> {}
    }
  }

  private static void requireComponents(Record record) throws ReflectiveOperationException {
    for (var component : record.getClass().getRecordComponents()) {
      var accessor = component.getAccessor();
      accessor.setAccessible(true);
      Object value = accessor.invoke(record);
      if (value != null || !component.getAnnotatedType().isAnnotationPresent(Nullable.class)) {
        require(value);
      }
    }
  }
}
