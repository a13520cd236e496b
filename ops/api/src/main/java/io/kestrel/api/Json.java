package io.kestrel.api;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.util.JsonRecyclerPools;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.CoercionAction;
import com.fasterxml.jackson.databind.cfg.CoercionInputShape;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.type.LogicalType;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** JSON as the API speaks it. Nothing is coerced: a number is no IMSI, and a string no SQN. */
public final class Json {
  public static final ObjectMapper MAPPER =
      // Jackson's usual buffers belong to a thread, and each request has a new one.
      JsonMapper.builder(
              JsonFactory.builder()
                  .recyclerPool(JsonRecyclerPools.newConcurrentDequePool())
                  .build())
          .defaultPropertyInclusion(
              JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, JsonInclude.Include.ALWAYS))
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
          .withCoercionConfigDefaults(any -> any.setAcceptBlankAsEmpty(false))
          .withCoercionConfig(
              LogicalType.Textual,
              text ->
                  text.setCoercion(CoercionInputShape.Integer, CoercionAction.Fail)
                      .setCoercion(CoercionInputShape.Float, CoercionAction.Fail)
                      .setCoercion(CoercionInputShape.Boolean, CoercionAction.Fail))
          .build();

  private static final int MAX_NAME_CHARS = 100;

  /** Too short to be a key; or with too few digits for one in hex, and no sign of base64. */
  private static final Pattern NO_KEY =
      Pattern.compile("\\w{1,28}|(?!.*\\p{XDigit}{16})(?!(?:\\D*\\d){7})[^\\p{C}=+/]+");

  private Json() {}

  /** Reads a user's JSON. Jackson's own messages quote the input, which may hold a key. */
  public static <T> T parse(byte[] bytes, int offset, int length, Class<T> type) {
    try {
      T value = MAPPER.readValue(bytes, offset, length, type);
      if (value == null) {
        throw ApiException.invalid("expected a JSON object");
      }
      return value;
    } catch (UnrecognizedPropertyException e) {
      throw ApiException.invalid("unknown field " + path(e));
    } catch (IOException e) {
      throw ApiException.invalid(explained(e));
    }
  }

  private static String explained(IOException e) {
    Throwable cause = requireNonNullElse(e.getCause(), e);
    if (cause instanceof ApiException refusal) {
      return e instanceof JsonMappingException at && !at.getPath().isEmpty()
          ? "in " + path(at) + ", " + refusal.reason()
          : refusal.reason();
    }
    if (cause instanceof JsonParseException syntax
        && syntax.getOriginalMessage().startsWith("Duplicate field")) {
      String name = syntax.getProcessor().getParsingContext().getCurrentName();
      return "the field " + printable(name) + " is there twice";
    }
    String place = cause instanceof JsonParseException syntax ? placeOf(syntax.getLocation()) : "";
    if (e instanceof JsonMappingException at) {
      return at.getPath().isEmpty()
          ? "expected one JSON object" + place
          : "wrong JSON type or syntax in " + path(at) + place;
    }
    return "not valid JSON" + place;
  }

  /** A row of a bulk load is parsed alone, so the first line goes unnamed. */
  private static String placeOf(JsonLocation at) {
    return " at %scolumn %d (JSON takes no comments or trailing commas)"
        .formatted(at.getLineNr() > 1 ? "line " + at.getLineNr() + ", " : "", at.getColumnNr());
  }

  public static <T> T parse(byte[] bytes, Class<T> type) {
    return parse(bytes, 0, bytes.length, type);
  }

  /** For a change of some fields, where null could mean "keep it" or "remove it" (RFC 7396). */
  public static <T> T parseWithoutNulls(byte[] bytes, int offset, int length, Class<T> type) {
    T value = parse(bytes, offset, length, type);
    try (JsonParser fields = MAPPER.createParser(bytes, offset, length)) {
      fields.nextToken();
      for (String name; (name = fields.nextFieldName()) != null; fields.skipChildren()) {
        if (fields.nextToken() == JsonToken.VALUE_NULL) {
          throw ApiException.invalid(
              printable(name)
                  + " is null: leave a field out to keep it. To remove them, give \"\" for msisdn, a rate or roaming, [] for a list"
                  + " and {} for staticAddresses");
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return value;
  }

  public static byte[] bytes(Object value) {
    try {
      return MAPPER.writeValueAsBytes(value);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A field's name, unless it could be a key. */
  public static String printable(String name) {
    String shown =
        name.length() > MAX_NAME_CHARS ? name.substring(0, MAX_NAME_CHARS) + "..." : name;
    return NO_KEY.matcher(shown).matches() ? shown : "?";
  }

  private static String path(JsonMappingException e) {
    return e.getPath().stream()
        .map(step -> requireNonNullElse(step.getFieldName(), Integer.toString(step.getIndex())))
        .map(Json::printable)
        .collect(Collectors.joining("."));
  }
}
