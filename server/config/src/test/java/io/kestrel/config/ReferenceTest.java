package io.kestrel.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.agent.settings.Limits;
import io.kestrel.testing.ReferencePage;
import java.io.InputStreamReader;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The records give each setting's name, default and words, and settings.properties its meaning. */
class ReferenceTest {
  private final ReferencePage page = new ReferencePage("settings.md", "Settings");
  private final Properties unusedTexts = new Properties();

  @Test
  void theSettingsPageIsCurrent() throws Exception {
    try (var in = requireNonNull(getClass().getResourceAsStream("settings.properties"))) {
      unusedTexts.load(new InputStreamReader(in, UTF_8));
    }
    page.paragraph(take("page"));
    addSection(ClusterConfig.class, "The cluster file", "");
    addSection(ProcessConfig.class, "The process file", "");
    assertThat(unusedTexts).as("meanings of settings that are gone").isEmpty();
    page.assertCurrent();
  }

  private void addSection(Class<?> record, String title, String path) throws Exception {
    page.paragraph((path.isEmpty() ? "## " : "### ") + title);
    page.table("Setting", "Default", "Meaning");
    // A record that several settings share is described under the first.
    Map<Class<?>, String> inner = new LinkedHashMap<>();
    for (RecordComponent setting : record.getRecordComponents()) {
      Class<?> type = elementOf(setting.getGenericType());
      String meaning = take(record.getSimpleName() + "." + setting.getName());
      page.row("`" + setting.getName() + "`", defaultOf(setting), meaning + wordsOf(type));
      if (type.isRecord() && type != Address.class) {
        inner.putIfAbsent(type, path + setting.getName());
      }
    }
    for (var each : inner.entrySet()) {
      addSection(each.getKey(), "`" + each.getValue() + "`", each.getValue() + ".");
    }
  }

  private String take(String key) {
    return (String) requireNonNull(unusedTexts.remove(key), "settings.properties lacks " + key);
  }

  private static Class<?> elementOf(Type type) {
    return type instanceof ParameterizedType container
        ? elementOf(List.of(container.getActualTypeArguments()).getLast())
        : (Class<?>) type;
  }

  private static String defaultOf(RecordComponent setting) throws ReflectiveOperationException {
    if (setting.getDeclaringRecord() == DiameterConfig.LimitsEntry.class) {
      return "`" + Limits.class.getMethod(setting.getName()).invoke(Limits.DEFAULT) + "`";
    }
    Default given = setting.getAnnotation(Default.class);
    if (given == null) {
      return setting.getAnnotatedType().isAnnotationPresent(Nullable.class) ? "" : "required";
    }
    return Set.of("[]", "{}", "''").contains(given.value()) ? "" : "`" + given.value() + "`";
  }

  private static String wordsOf(Class<?> type) {
    if (!type.isEnum()) {
      return "";
    }
    return Arrays.stream(type.getEnumConstants())
        .map(word -> "`" + ((Enum<?>) word).name().toLowerCase(Locale.ROOT).replace('_', '-') + "`")
        .collect(Collectors.joining(", ", " Values: ", "."));
  }
}
