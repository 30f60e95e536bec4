package depot.formats;

import depot.geometry.Points;
import depot.plan.Setting;
import depot.plan.Settings;
import depot.plan.SiteIds;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.Function;
import tools.jackson.databind.node.ObjectNode;

/// A question's [Settings] in its JSON, and their schemas, as their declarations give them.
public final class SettingsJson {
  private SettingsJson() {}

  /// Only those that are set. Equal settings give equal text, and the defaults give none.
  public static String text(Settings settings) {
    ObjectNode tree = JsonValue.JSON.createObjectNode();
    Settings.declared().stream().filter(settings::has).forEach(it -> write(it, settings, tree));
    return tree.isEmpty() ? "" : tree.toString();
  }

  /// Adds each setting to the `properties` of a question's schema in OpenAPI.
  public static void describe(ObjectNode properties) {
    for (Setting<?> setting : Settings.declared()) {
      ObjectNode schema = properties.putObject(setting.name());
      switch (setting.type()) {
        case FLAG -> schema.put("type", "boolean");
        case INTEGER -> putLimits(setting, schema.put("type", "integer"));
        case NUMBER -> putLimits(setting, schema.put("type", "number"));
        case TEXT -> schema.put("type", "string").put("pattern", "^(" + setting.pattern() + ")$");
        case ID -> putLimits(setting, schema.put("type", "integer").put("format", "int64"));
        case IDS ->
            schema
                .put("type", "array")
                .put("minItems", 1)
                .putObject("items")
                .put("type", "integer")
                .put("format", "int64");
        case PLACES -> schema.put("$ref", "#/components/schemas/Depots");
      }
      setting.byDefault().ifPresent(it -> schema.set("default", JsonValue.JSON.valueToTree(it)));
      schema.put("description", setting.help());
    }
  }

  static List<String> fields() {
    return Settings.declared().stream().map(Setting::name).toList();
  }

  /// @param places reads the field of a name
  static Settings read(JsonValue question, Function<String, Points> places) {
    Settings settings = Settings.DEFAULT;
    for (Setting<?> setting : Settings.declared()) {
      if (question.has(setting.name())) {
        JsonValue given = question.get(setting.name());
        Object value =
            switch (setting.type()) {
              case FLAG -> given.flag();
              case INTEGER -> given.integer();
              case NUMBER -> given.number();
              case TEXT -> given.text();
              case ID -> id(given);
              case IDS -> new SiteIds(given.list().stream().map(SettingsJson::id).toList());
              case PLACES -> places.apply(setting.name());
            };
        settings = settings.with(setting, value);
      }
    }
    return settings;
  }

  static void write(Setting<?> setting, Settings settings, ObjectNode question) {
    if (!settings.has(setting) && !setting.isAlwaysWritten()) {
      return;
    }
    String name = setting.name();
    Object value = settings.get(setting);
    switch (setting.type()) {
      case FLAG -> question.put(name, (Boolean) value);
      case INTEGER -> question.put(name, (Integer) value);
      case NUMBER -> question.put(name, (Double) value);
      case TEXT -> question.put(name, (String) value);
      case ID -> question.put(name, (Long) value);
      case IDS -> ((SiteIds) value).ids().forEach(question.putArray(name)::add);
      case PLACES -> {
        question.put("space", ((Points) value).space().toString());
        question.set(name, PointJson.toTree((Points) value));
      }
    }
  }

  private static long id(JsonValue given) {
    return given
        .require(node -> node.isIntegralNumber() && node.canConvertToLong(), "a whole number")
        .asLong();
  }

  private static void putLimits(Setting<?> setting, ObjectNode schema) {
    List<BigDecimal> limits = setting.limits();
    schema.put("minimum", limits.getFirst());
    if (limits.size() > 1) {
      schema.put("maximum", limits.getLast());
    }
  }
}
