package io.kestrel.importer.read;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import io.kestrel.api.Json;
import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Open5GS's subscriber documents, one after another or in an array. Each service becomes a profile.
 */
final class Open5gsReader implements RowReader {
  private static final int ALL_PACKET_SERVICES = 1;
  private static final Set<String> SECURITY_FIELDS = Set.of("k", "op", "opc", "amf", "sqn", "rand");

  /** Those that are read, the database's own, and what the network last reported. */
  private static final Set<String> FIELDS =
      Set.of(
          """
          imsi msisdn security ambr slice access_restriction_data subscriber_status
          operator_determined_barring network_access_mode subscribed_rau_tau_timer
          _id __v schema_version
          imeisv mme_host mme_realm mme_timestamp purge_flag\
          """
              .split("\\s"));

  private final JsonParser parser;
  private final ObjectReader trees =
      Json.MAPPER.reader().without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);
  private final KeySigns signs;
  private final ReadOptions options;

  Open5gsReader(InputStream in, KeySigns signs, ReadOptions options) throws IOException {
    this.signs = signs;
    this.parser = Json.MAPPER.createParser(in);
    this.options = options;
  }

  @Override
  public @Nullable Row next() throws IOException {
    try {
      JsonToken token = parser.nextToken();
      while (token == JsonToken.START_ARRAY || token == JsonToken.END_ARRAY) {
        token = parser.nextToken();
      }
      if (token == null) {
        return null;
      }
      long line = parser.currentTokenLocation().getLineNr();
      JsonNode document = trees.readTree(parser);
      return Draft.read(line, options, draft -> fill(draft, document));
    } catch (JsonProcessingException e) {
      // Jackson's message quotes the input, which may be a key.
      throw new IOException(
          "line "
              + parser.currentLocation().getLineNr()
              + " is not valid JSON, or repeats a field: write the file with mongoexport");
    }
  }

  private void fill(Draft draft, JsonNode document) {
    JsonNode security = document.path("security");
    String operatorKey = Bson.isBlank(security.path("opc")) ? "op" : "opc";
    checkSigns(document, operatorKey);
    checkSigns(security, operatorKey);
    draft.imsi = Bson.text(document, "imsi");
    JsonNode numbers = document.path("msisdn");
    if (!numbers.isMissingNode()) {
      draft.setNumbers(
          (numbers.isArray() ? numbers.valueStream() : Stream.of(numbers))
              .map(number -> Bson.asText("msisdn", number))
              .filter(Objects::nonNull)
              .toList());
    }
    draft.k = hex(security, "k");
    draft.op = hex(security, "op");
    draft.opc = hex(security, "opc");
    draft.amf = hex(security, "amf");
    draft.sqn = Bson.number(security, "sqn");
    readBar(draft, document);
    new Open5gsService(draft, options.profile().isEmpty()).read(document);
    noteOtherFields(draft, document, "", FIELDS);
    noteOtherFields(draft, security, "security.", SECURITY_FIELDS);
  }

  /** Whatever is not known to be kept, or to mean nothing for service, is said to be dropped. */
  static void noteOtherFields(Draft draft, JsonNode parent, String path, Set<String> known) {
    parent.forEachEntry((name, value) -> {
      boolean off = Bson.isBlank(value) || value.isBoolean() && !value.booleanValue();
      if (!known.contains(name) && !off) {
        draft.note(path + Json.printable(name) + " is dropped");
      }
    });
  }

  private void checkSigns(JsonNode parent, String operatorKey) {
    parent.forEachEntry((name, value) -> {
      if (FIELDS.contains(name) || SECURITY_FIELDS.contains(name) || Bson.isBlank(value)) {
        return;
      }
      String field = Json.printable(name);
      String text = value.isValueNode() ? value.asText() : value.toString();
      if (KeySigns.isSign(name)) {
        signs.onCell(field, text);
      } else {
        KeyUse.of(name, operatorKey)
            .ifPresentOrElse(
                use -> signs.onUse(field, use, text), () -> KeyUse.checkRemark(field, text));
      }
    });
  }

  private static void readBar(Draft draft, JsonNode document) {
    Long status = Bson.number(document, "subscriber_status");
    if (status == null) {
      return;
    }
    boolean barred = status != 0;
    long bars = requireNonNullElse(Bson.number(document, "operator_determined_barring"), 0L);
    draft.barred = barred;
    if (barred && (bars & ALL_PACKET_SERVICES) == 0) {
      draft.note(
          "the subscriber is barred from all service, though operator_determined_barring bars less");
    }
  }

  /** Open5GS's web interface stores hex with spaces in it. */
  private static @Nullable String hex(JsonNode parent, String field) {
    String text = Bson.text(parent, field);
    return text == null ? null : text.replace(" ", "");
  }
}
