package io.kestrel.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.EnumNamingStrategies;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.deser.std.FromStringDeserializer;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import com.fasterxml.jackson.dataformat.yaml.YAMLGenerator;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.fasterxml.jackson.dataformat.yaml.YAMLParser;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.error.MarkedYAMLException;

/** Maps a YAML file onto records, and knows the line of each setting for error messages. */
public final class YamlFile {
  private static final YAMLMapper MAPPER =
      YAMLMapper.builder()
          .enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
          .enumNamingStrategy(EnumNamingStrategies.KEBAB_CASE)
          .enable(DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
          .disable(YAMLGenerator.Feature.WRITE_DOC_START_MARKER)
          .enable(YAMLGenerator.Feature.MINIMIZE_QUOTES)
          .enable(YAMLGenerator.Feature.ALWAYS_QUOTE_NUMBERS_AS_STRINGS)
          .defaultPropertyInclusion(
              JsonInclude.Value.construct(
                  JsonInclude.Include.NON_EMPTY, JsonInclude.Include.NON_EMPTY))
          .addModule(new SimpleModule().addSerializer(Path.class, ToStringSerializer.instance))
          .build();

  private final Path file;
  private final Map<String, Integer> lines = new HashMap<>();
  private final JsonNode tree;

  /** Parses {@code text} as the contents of {@code file}. */
  YamlFile(Path file, String text) {
    this.file = file;
    try (JsonParser parser = MAPPER.createParser(text)) {
      tree = parser.nextToken() == null ? NullNode.instance : readNode(parser);
    } catch (JsonProcessingException e) {
      throw e.getCause() instanceof MarkedYAMLException yaml
          ? notYaml(yaml.getProblemMark().getLine() + 1, yaml.getProblem())
          : notYaml(e.getLocation() == null ? 1 : e.getLocation().getLineNr(), firstLine(e));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static YamlFile open(Path file) {
    return new YamlFile(file, textOf(file));
  }

  /** The file's text, or an error that an operator can act on. */
  public static String textOf(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException e) {
      throw new ConfigException(
          file + ": cannot be read; check that it exists, is UTF-8 text and is open to this user");
    }
  }

  /** The YAML for a configuration record. */
  public static String format(Object record) {
    try {
      return MAPPER.writeValueAsString(record);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Indents the lists under diameter as the manual does, so that its entries can be pasted in. */
  public static String format(ClusterConfig cluster) {
    ObjectNode rest = MAPPER.valueToTree(cluster);
    JsonNode diameter = rest.remove("diameter");
    try {
      return format(rest)
          + MAPPER
              .copy()
              .enable(YAMLGenerator.Feature.INDENT_ARRAYS_WITH_INDICATOR)
              .writeValueAsString(Map.of("diameter", diameter));
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Relative paths in the file start from its folder. */
  <T extends Record> T as(Class<T> type) {
    return as(type, file.toAbsolutePath().resolveSibling(""));
  }

  <T extends Record> T as(Class<T> type, Path folder) {
    var paths = new SimpleModule().addDeserializer(Path.class, new RelativePaths(folder));
    try {
      complete(tree, type, "");
      return MAPPER.copy().registerModule(paths).treeToValue(tree, type);
    } catch (JsonMappingException e) {
      throw explain(e);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** An error at a JSON pointer's line, or at that of its nearest parent in the file. */
  ConfigException error(String pointer, String message) {
    String known = pointer;
    while (!known.isEmpty() && !lines.containsKey(known)) {
      known = known.substring(0, known.lastIndexOf('/'));
    }
    String setting = pointer.replaceAll("/(\\d+)", "[$1]").replace('/', '.');
    String prefix = setting.isEmpty() ? "" : setting.substring(1) + ": ";
    return new ConfigException(file + ":" + lines.getOrDefault(known, 1) + ": " + prefix + message);
  }

  /** Scalars stay text until their type is known, since YAML reads the PLMN 00101 as octal. */
  private JsonNode readNode(JsonParser parser) throws IOException {
    noteLine(parser);
    if (parser.isExpectedStartObjectToken()) {
      ObjectNode object = MAPPER.createObjectNode();
      for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
        noteLine(parser);
        parser.nextToken();
        object.set(name, readNode(parser));
      }
      return object;
    } else if (parser.isExpectedStartArrayToken()) {
      ArrayNode array = MAPPER.createArrayNode();
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        array.add(readNode(parser));
      }
      return array;
    }
    if (((YAMLParser) parser).isCurrentAlias()) {
      // Jackson gives the alias's name in place of its value.
      throw error(
          parser.getParsingContext().pathAsPointer().toString(),
          "write the value out, since aliases are not read, or put one that begins with * in quotes");
    }
    boolean empty = parser.hasToken(JsonToken.VALUE_NULL) || parser.getText().isBlank();
    return empty ? NullNode.instance : TextNode.valueOf(parser.getText());
  }

  private void noteLine(JsonParser parser) {
    lines.putIfAbsent(
        parser.getParsingContext().pathAsPointer().toString(),
        parser.currentTokenLocation().getLineNr());
  }

  /** Refuses unknown and missing settings, and fills in the defaults. */
  private void complete(JsonNode node, Type type, String pointer) throws JsonProcessingException {
    if (type instanceof ParameterizedType list && node.isArray()) {
      for (int i = 0; i < node.size(); i++) {
        if (node.get(i).isNull()) {
          throw error(pointer + "/" + i, "this entry is empty; fill it in or remove it");
        }
        Type entry = list.getActualTypeArguments()[0];
        if (node.get(i).isTextual()
            && entry instanceof Class<?> record
            && record.isAnnotationPresent(ShortForm.class)) {
          ShortForm form = record.getAnnotation(ShortForm.class);
          ObjectNode full = MAPPER.createObjectNode().set(form.value(), node.get(i));
          ((ArrayNode) node).set(i, full);
          completeRecord(full, record.getRecordComponents(), pointer + "/" + i, true);
        } else {
          complete(node.get(i), entry, pointer + "/" + i);
        }
      }
    } else if (type == Address.class
        || (type instanceof ParameterizedType one
            && one.getActualTypeArguments()[0] == Address.class)) {
      // Jackson would fill the record from a mapping, with no check.
      if (node.isObject()) {
        checkAddress(node, pointer);
      }
    } else if (type instanceof Class<?> record && record.isRecord()) {
      completeRecord(node, record.getRecordComponents(), pointer, false);
    }
  }

  private void checkAddress(JsonNode mapping, String pointer) {
    String host = mapping.path("host").asText("");
    try {
      Address.parse(new Address(host, mapping.path("port").asInt()).toString());
    } catch (IllegalArgumentException e) {
      throw error(pointer, String.valueOf(e.getMessage()));
    }
  }

  private void completeRecord(
      JsonNode node, RecordComponent[] components, String pointer, boolean wasShort)
      throws JsonProcessingException {
    List<String> names = Arrays.stream(components).map(RecordComponent::getName).toList();
    if (!(node instanceof ObjectNode object)) {
      throw error(pointer, "write settings as 'name: value', from " + String.join(", ", names));
    }
    for (var given : object.properties()) {
      if (!names.contains(given.getKey())) {
        throw error(
            pointer + "/" + given.getKey(), "no such setting; use " + String.join(", ", names));
      }
    }
    for (RecordComponent component : components) {
      String name = component.getName();
      if (!object.hasNonNull(name)) {
        Default fallback = component.getAnnotation(Default.class);
        if ((fallback == null || wasShort)
            && component.getAnnotatedType().isAnnotationPresent(Nullable.class)) {
          continue;
        }
        if (fallback == null) {
          throw error(pointer, "add the setting '" + name + "'");
        }
        object.set(name, MAPPER.readTree(fallback.value()));
      }
      complete(object.get(name), component.getGenericType(), pointer + "/" + name);
    }
  }

  private ConfigException explain(JsonMappingException e) {
    var pointer = new StringBuilder();
    for (var step : e.getPath()) {
      pointer.append('/').append(step.getIndex() < 0 ? step.getFieldName() : step.getIndex());
    }
    if (e.getCause() instanceof InvalidSetting invalid) {
      pointer.append('/').append(invalid.path);
    }
    if (e.getCause() instanceof IllegalArgumentException cause) {
      return error(pointer.toString(), String.valueOf(cause.getMessage()));
    }
    if (e instanceof MismatchedInputException mismatch && mismatch.getTargetType() != null) {
      return error(pointer.toString(), "use " + describe(mismatch.getTargetType()));
    }
    return error(pointer.toString(), firstLine(e));
  }

  private static String describe(Class<?> type) {
    if (type.isEnum()) {
      return "one of " + MAPPER.convertValue(type.getEnumConstants(), List.class);
    } else if (type == boolean.class || type == Boolean.class) {
      return "true or false";
    } else if (type.isPrimitive() || Number.class.isAssignableFrom(type)) {
      return "a whole number";
    } else if (Collection.class.isAssignableFrom(type)) {
      return "a list, as in [one, two]";
    } else if (Map.class.isAssignableFrom(type)) {
      return "pairs, as in {name: value}";
    }
    return type == Address.class ? "host:port" : "a single value";
  }

  private ConfigException notYaml(int line, String problem) {
    // YAML takes an unquoted *.example.org for an alias.
    String advice =
        problem.startsWith("unexpected character found .")
            ? "; put a host that begins with * in quotes"
            : "";
    return new ConfigException(file + ":" + line + ": correct the YAML here: " + problem + advice);
  }

  private static String firstLine(JsonProcessingException e) {
    return e.getOriginalMessage().lines().findFirst().orElse("");
  }

  private static final class RelativePaths extends FromStringDeserializer<Path> {
    private static final long serialVersionUID = 1;
    private final transient Path folder;

    RelativePaths(Path folder) {
      super(Path.class);
      this.folder = folder;
    }

    @Override
    protected Path _deserialize(String value, DeserializationContext context) {
      return folder.resolve(value).normalize();
    }

    @Override
    protected Object _deserializeFromEmptyString(DeserializationContext context) {
      throw new IllegalArgumentException("give a path");
    }
  }
}
