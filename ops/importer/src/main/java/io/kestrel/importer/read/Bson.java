package io.kestrel.importer.read;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.api.ApiException;
import io.kestrel.api.Fields;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Values in MongoDB's extended JSON. Each is null where its field is absent. */
final class Bson {
  private static final List<String> NUMBER_WRAPPERS =
      List.of("$numberInt", "$numberLong", "$numberDouble", "$numberDecimal");
  private static final int MAX_NUMBER_CHARS = 40;

  private Bson() {}

  /** A JSON number, or one in a wrapper, which is always decimal. */
  static @Nullable Long number(JsonNode parent, String field) {
    JsonNode node = parent.path(field);
    if (node.isMissingNode() || node.isNull()) {
      return null;
    }
    String text =
        node.isNumber()
            ? node.asText()
            : NUMBER_WRAPPERS.stream()
                .filter(node::has)
                .findFirst()
                .map(name -> node.path(name).asText())
                .orElse("");
    try {
      if (text.length() <= MAX_NUMBER_CHARS) {
        return new BigDecimal(text).longValueExact();
      }
    } catch (NumberFormatException | ArithmeticException _) {
      // Reported below, without the value.
    }
    throw ApiException.invalid(
        field + " must be a whole JSON number, or one such as a $numberLong");
  }

  static @Nullable Integer number(JsonNode parent, String field, int min, int max) {
    Long value = number(parent, field);
    return value == null ? null : (int) Fields.inRange(field, value, min, max);
  }

  static @Nullable String text(JsonNode parent, String field) {
    return asText(field, parent.path(field));
  }

  static @Nullable String asText(String field, JsonNode node) {
    if (!node.isTextual() && !node.isMissingNode() && !node.isNull()) {
      throw ApiException.invalid(field + " must be a JSON string");
    }
    return node.isTextual() && !node.textValue().isBlank() ? node.textValue().strip() : null;
  }

  /** Whether there is nothing in the node but empty lists and objects, as web forms leave them. */
  static boolean isBlank(JsonNode node) {
    return node.isContainerNode()
        ? node.valueStream().allMatch(Bson::isBlank)
        : node.isNull() || node.asText().isBlank();
  }
}
