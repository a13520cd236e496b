package io.kestrel.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Attributes;
import io.kestrel.protocol.Syntax;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * {@link Attributes} as the fields of a JSON object. An empty list or object is none, but for
 * slices, and an empty text removes a subscriber's.
 */
public final class JsonAttributes {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  private JsonAttributes() {}

  public static Map<String, JsonNode> of(Attributes attributes) {
    if (attributes.isEmpty()) {
      return Map.of();
    }
    Map<String, JsonNode> fields = new LinkedHashMap<>();
    attributes
        .values()
        .forEach((attribute, value) -> fields.put(attribute.field, nodeOf(attribute, value)));
    return fields;
  }

  /** Checks a value as a person types it, with commas or blanks between the elements of a list. */
  public static JsonNode ofText(Attribute attribute, String text) {
    String value = checked(attribute, String.join(",", text.strip().split("[\\s,;]+", -1)));
    return value.isEmpty() ? NODES.textNode("") : nodeOf(attribute, value);
  }

  /** Throws unless the scope has each of the fields. */
  static Map<String, JsonNode> known(
      Attribute.Scope scope, @Nullable Map<String, JsonNode> fields) {
    if (fields == null || fields.isEmpty()) {
      return Map.of();
    }
    fields.keySet().forEach(field -> named(scope, field));
    return fields;
  }

  /** Checks the fields, and keeps the stored value of each that is absent. */
  static Attributes over(Attributes stored, Attribute.Scope scope, Map<String, JsonNode> fields) {
    Attributes changed = stored;
    for (Map.Entry<String, JsonNode> field : fields.entrySet()) {
      Attribute attribute = named(scope, field.getKey());
      if (field.getValue() != null && !field.getValue().isNull()) {
        boolean removes =
            scope == Attribute.Scope.SUBSCRIBER && "".equals(field.getValue().textValue());
        changed = changed.with(attribute, removes ? "" : valueOf(attribute, field.getValue()));
      }
    }
    return changed;
  }

  static String valueOf(Attribute attribute, JsonNode node) {

    return checked(
        attribute,
        switch (attribute.syntax.shape()) {
          case TEXT -> element(attribute, node, node.isTextual());
          case NUMBER -> element(attribute, node, node.isIntegralNumber());
          case FLAG -> element(attribute, node, node.isBoolean());
          case FLAG_OR_TEXT ->
              element(
                  attribute,
                  node,
                  node.isBoolean() || (node.isTextual() && !Syntax.isFlag(node.asText())));
          case TEXTS -> {
            require(attribute, node.isArray());
            if (node.isEmpty() && attribute == Attribute.SLICES) {
              throw ApiException.invalid(
                  "slices is empty: name one, or leave it out, which means slice 1 for a profile and all slices for an APN");
            }
            yield node.valueStream()
                .map(each -> element(attribute, each, each.isTextual()))
                .collect(Collectors.joining(","));
          }
          case NUMBERS_BY_NAME -> {
            require(attribute, node.isObject());
            yield node.propertyStream()
                .map(each -> {
                  require(attribute, !each.getKey().contains(","));
                  return each.getKey()
                      + "="
                      + element(attribute, each.getValue(), each.getValue().isIntegralNumber());
                })
                .collect(Collectors.joining(","));
          }
        });
  }

  static JsonNode nodeOf(Attribute attribute, String value) {
    return switch (attribute.syntax.shape()) {
      case TEXT -> NODES.textNode(value);
      case NUMBER -> NODES.numberNode(Long.parseLong(value));
      case FLAG, FLAG_OR_TEXT ->
          Syntax.isFlag(value)
              ? NODES.booleanNode(Boolean.parseBoolean(value))
              : NODES.textNode(value);
      case TEXTS -> Json.MAPPER.valueToTree(Syntax.split(value));
      case NUMBERS_BY_NAME -> {
        ObjectNode byName = NODES.objectNode();
        Syntax.split(value).stream()
            .map(each -> each.split("=", 2))
            .forEach(pair -> byName.put(pair[0], Integer.parseInt(pair[1])));
        yield byName;
      }
    };
  }

  private static Attribute named(Attribute.Scope scope, String field) {
    return scope.attributes().stream()
        .filter(each -> each.field.equals(field))
        .findFirst()
        .orElseThrow(() -> ApiException.invalid("unknown field " + Json.printable(field)));
  }

  private static String element(Attribute attribute, JsonNode node, boolean hasItsType) {
    require(attribute, hasItsType && !node.asText().isEmpty() && !node.asText().contains(","));
    return node.asText();
  }

  private static String checked(Attribute attribute, String value) {
    String canonical = attribute.syntax.canonical(value);
    require(attribute, canonical != null);
    return Objects.requireNonNull(canonical);
  }

  private static void require(Attribute attribute, boolean holds) {
    if (!holds) {
      Syntax syntax = attribute.syntax;
      String container =
          switch (syntax.shape()) {
            case TEXTS -> "a list of up to " + syntax.maxElements() + " strings, each ";
            case NUMBERS_BY_NAME -> "an object whose keys are ";
            case TEXT -> "a string: ";
            case NUMBER, FLAG, FLAG_OR_TEXT -> "";
          };
      throw ApiException.invalid(attribute.field + " must be " + container + syntax.expected());
    }
  }
}
