package io.kestrel.udm.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;

/** Reads JSON as it streams by, and builds no tree. Any fault is a {@link Problem}. */
public final class JsonIn {
  private static final int MAX_DEPTH = 32;
  private static final int MAX_TEXT = 1024;

  static final JsonFactory FACTORY =
      JsonFactory.builder()
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(MAX_DEPTH)
                  .maxNameLength(MAX_TEXT)
                  .maxNumberLength(100)
                  .build())
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          // A table of names would outlive the request that filled it.
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .build();

  /** Is shown each member that is not null. What it does not read is skipped. */
  public interface Members {
    void read(String name, JsonIn value) throws IOException;
  }

  private final JsonParser parser;

  private JsonIn(JsonParser parser) {
    this.parser = parser;
  }

  /** Reads a document that is one object, and returns its reader. */
  public static <T extends Members> T readObject(byte[] document, T members) {
    return readObject(new String(document, UTF_8), members);
  }

  public static <T extends Members> T readObject(String document, T members) {
    try (JsonParser parser = FACTORY.createParser(document)) {
      parser.nextToken();
      new JsonIn(parser).object(members);
      if (parser.nextToken() != null) {
        throw new IOException("text follows the object");
      }
      return members;
    } catch (IOException _) {
      throw new Problem(
          400,
          "INVALID_MSG_FORMAT",
          "send one JSON object, with no name twice and at most " + MAX_DEPTH + " levels");
    }
  }

  public void object(Members members) throws IOException {
    expect(parser.hasToken(JsonToken.START_OBJECT), "an object");
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      if (parser.nextToken() != JsonToken.VALUE_NULL) {
        members.read(name, this);
        parser.skipChildren();
      }
    }
  }

  public List<String> texts() throws IOException {
    expect(parser.hasToken(JsonToken.START_ARRAY), "an array");
    List<String> texts = new ArrayList<>();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      texts.add(text());
    }
    return texts;
  }

  public String text() throws IOException {
    expect(
        parser.hasToken(JsonToken.VALUE_STRING) && parser.getTextLength() <= MAX_TEXT,
        "a string of up to " + MAX_TEXT + " characters");
    return parser.getText();
  }

  public String text(Pattern form, String expected) throws IOException {
    String text = text();
    expect(form.matcher(text).matches(), expected);
    return text;
  }

  public byte[] hex(int bytes) throws IOException {
    String text = text();
    expect(
        text.length() == 2 * bytes && text.chars().allMatch(HexFormat::isHexDigit),
        2 * bytes + " hex digits");
    return HexFormat.of().parseHex(text);
  }

  public boolean flag() throws IOException {
    expect(parser.currentToken().isBoolean(), "true or false");
    return parser.getBooleanValue();
  }

  public int number(int least, int most) throws IOException {
    boolean fits =
        parser.hasToken(JsonToken.VALUE_NUMBER_INT)
            && parser.getIntValue() >= least
            && parser.getIntValue() <= most;
    expect(fits, "a whole number from " + least + " to " + most);
    return parser.getIntValue();
  }

  private void expect(boolean holds, String expected) throws IOException {
    if (!holds) {
      throw Problem.incorrect(requireNonNullElse(parser.currentName(), "the value"), expected);
    }
  }
}
