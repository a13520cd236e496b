package io.kestrel.importer.read;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import io.kestrel.api.ApiException;
import io.kestrel.api.ApnSpec;
import io.kestrel.api.Fields;
import io.kestrel.api.Json;
import io.kestrel.api.ProfileSpec;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Open5GS's subscriber documents, one after another or in an array. Each service becomes a profile.
 */
final class Open5gsReader implements RowReader {
  private static final int ENABLED = 2;
  private static final int MAX_RATE_UNIT = 4;

  private final JsonParser parser;
  private final ObjectReader trees =
      Json.MAPPER.reader().without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);
  private final ReadOptions options;

  Open5gsReader(InputStream in, ReadOptions options) throws IOException {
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

  private static void fill(Draft draft, JsonNode document) {
    JsonNode security = document.path("security");
    draft.imsi = text(document, "imsi");
    JsonNode numbers = document.path("msisdn");
    if (numbers.size() > 1) {
      throw ApiException.invalid(
          "the subscriber has " + numbers.size() + " msisdns, and can have one here");
    }
    draft.msisdn =
        numbers.isArray() ? asText("msisdn", numbers.path(0)) : asText("msisdn", numbers);
    draft.k = hex(security, "k");
    draft.op = hex(security, "op");
    draft.opc = hex(security, "opc");
    draft.amf = hex(security, "amf");
    draft.sqn = number(security, "sqn");
    draft.barred = requireNonNullElse(number(document, "subscriber_status"), 0L) != 0;

    List<ApnSpec> apns = new ArrayList<>();
    Map<String, String> addresses = new TreeMap<>();
    if (document.has("pdn")) {
      throw ApiException.invalid(
          "the document has the layout of Open5GS before 2.2: migrate it there first");
    }
    for (JsonNode slice : document.path("slice")) {
      for (JsonNode session : slice.path("session")) {
        ApnSpec apn = apn(session);
        if (apns.stream().noneMatch(other -> Objects.equals(other.name(), apn.name()))) {
          apns.add(apn);
          address(session.path("ue"))
              .ifPresent(address -> addresses.put(Fields.apn(apn.name()), address));
        }
      }
    }
    draft.staticAddresses = addresses;
    Integer minutes = small(document, "subscribed_rau_tau_timer");
    var spec =
        new ProfileSpec(
            null,
            rate(document, "uplink"),
            rate(document, "downlink"),
            small(document, "access_restriction_data"),
            null,
            null,
            minutes == null ? null : minutes * 60,
            apns);
    draft.profile = spec.toNamed("open5gs-" + Fields.fingerprint(spec.toNamed("open5gs")));
  }

  private static ApnSpec apn(JsonNode session) {
    JsonNode arp = session.path("qos").path("arp");
    Long type = number(session, "type");
    Long mayPreempt = number(arp, "pre_emption_capability");
    Long preemptable = number(arp, "pre_emption_vulnerability");
    return new ApnSpec(
        text(session, "name"),
        null,
        type == null
            ? null
            : ApnSpec.PDN_TYPES.get((int) Fields.inRange("a session's type", type, 1, 3) - 1),
        small(session.path("qos"), "index"),
        small(arp, "priority_level"),
        mayPreempt == null ? null : mayPreempt == ENABLED,
        preemptable == null ? null : preemptable == ENABLED,
        rate(session, "uplink"),
        rate(session, "downlink"));
  }

  private static Optional<String> address(JsonNode ue) {
    List<String> addresses =
        Stream.of("ipv4", "addr", "ipv6", "addr6")
            .map(field -> text(ue, field))
            .filter(Objects::nonNull)
            .toList();
    if (addresses.size() > 1) {
      throw ApiException.invalid("a session has two static addresses, and can have one here");
    }
    return addresses.stream().findFirst();
  }

  private static @Nullable Long rate(JsonNode parent, String direction) {
    JsonNode rate = parent.path("ambr").path(direction);
    Integer value = small(rate, "value");
    Long unit = number(rate, "unit");
    if (value == null || unit == null) {
      if (rate.isMissingNode()) {
        return null;
      }
      throw ApiException.invalid("an ambr needs a value and a unit");
    }
    return (long)
        (value * Math.pow(1000, (double) Fields.inRange("an ambr's unit", unit, 0, MAX_RATE_UNIT)));
  }

  private static @Nullable Integer small(JsonNode parent, String field) {
    Long value = number(parent, field);
    return value == null
        ? null
        : (int)
            Fields.inRange(field, value, 0, field.equals("value") ? Integer.MAX_VALUE : 1 << 25);
  }

  /** A JSON number, or one in MongoDB's wrappers, which are always decimal. */
  private static @Nullable Long number(JsonNode parent, String field) {
    JsonNode node = parent.path(field);
    if (node.isMissingNode() || node.isNull()) {
      return null;
    }
    if (node.isNumber() && node.canConvertToExactIntegral() && node.canConvertToLong()) {
      return node.longValue();
    }
    String wrapped = node.path(node.has("$numberInt") ? "$numberInt" : "$numberLong").asText();
    if (!wrapped.matches("[0-9]{1,18}")) {
      throw ApiException.invalid(field + " must be a whole JSON number, or a $numberLong");
    }
    return Long.valueOf(wrapped);
  }

  /** Open5GS's web interface stores hex with spaces in it. */
  private static @Nullable String hex(JsonNode parent, String field) {
    String text = text(parent, field);
    return text == null ? null : text.replace(" ", "");
  }

  private static @Nullable String text(JsonNode parent, String field) {
    return asText(field, parent.path(field));
  }

  private static @Nullable String asText(String field, JsonNode node) {
    if (!node.isTextual() && !node.isMissingNode() && !node.isNull()) {
      throw ApiException.invalid(field + " must be a JSON string");
    }
    return node.isTextual() && !node.textValue().isBlank() ? node.textValue().strip() : null;
  }
}
