package depot.cli.plans;

import depot.cli.common.FileOptions;
import depot.cli.plans.QuestionFiles.SiteTable;
import depot.plan.Question;
import depot.plan.Setting;
import depot.plan.Settings;
import depot.plan.SiteIds;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Spec;

/// A command's options for a question's [Settings], as their declarations give them.
@Command
final class SettingOptions {
  private final Map<Setting<?>, OptionSpec> options = new LinkedHashMap<>();
  private final Map<Setting<?>, SiteTable> tables = new HashMap<>();

  SettingOptions(Predicate<Setting<?>> taken) {
    for (Setting<?> setting : Settings.declared()) {
      setting
          .option()
          .filter(_ -> taken.test(setting))
          .ifPresent(name -> options.put(setting, option(name, setting)));
    }
  }

  private static OptionSpec option(String name, Setting<?> setting) {
    OptionSpec.Builder option =
        OptionSpec.builder(name).description(setting.help().replace("%", "%%"));
    if (setting.type() == Setting.Type.IDS) {
      option.type(long[].class).splitRegex(",");
    } else {
      option.type(setting.type() == Setting.Type.PLACES ? Path.class : setting.valueClass());
    }
    return (setting.type() == Setting.Type.FLAG ? option : option.paramLabel(setting.label()))
        .build();
  }

  @Spec
  void addTo(CommandSpec mixin) {
    options.values().forEach(mixin::addOption);
  }

  /// Whether a setting's option was given.
  boolean has(Setting<?> setting) {
    return options.containsKey(setting) && options.get(setting).getValue() != null;
  }

  /// The settings whose options this command has.
  List<Setting<?>> taken() {
    return List.copyOf(options.keySet());
  }

  /// Some settings with the values that were given. Reads the files of places.
  Settings over(Settings defaults, FileOptions reading) {
    Settings settings = defaults;
    for (var option : options.entrySet()) {
      Setting<?> setting = option.getKey();
      Object value = option.getValue().getValue();
      if (value instanceof Path path) {
        value =
            tables
                .computeIfAbsent(
                    setting, _ -> QuestionFiles.start(path, Question.MAX_SITES, reading))
                .points();
      } else if (value instanceof long[] ids) {
        value = new SiteIds(Arrays.stream(ids).boxed().toList());
      }
      settings = value == null ? settings : settings.with(setting, value);
    }
    return settings;
  }

  /// The file that [#over] read for a setting, with its other columns.
  Optional<SiteTable> table(Setting<?> places) {
    return Optional.ofNullable(tables.get(places));
  }
}
