package io.kestrel.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.javalin.http.Context;
import io.javalin.http.Header;
import io.kestrel.admin.access.AuditLog;
import io.kestrel.admin.access.QueryParameters;
import io.kestrel.admin.access.Rights;
import io.kestrel.admin.access.TokenCheck;
import io.kestrel.admin.provision.Bodies;
import io.kestrel.admin.provision.Condition;
import io.kestrel.api.ApiException;
import io.kestrel.api.Json;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URLDecoder;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/**
 * Holds each request to its entry in openapi.yaml, before its route sees it. A call takes only the
 * query parameters, conditions and body that its entry lists, so one with no entry takes none.
 */
final class Contract {
  private final JsonNode document;

  Contract() throws IOException {
    document = document();
  }

  /** The published description, with the calls that it leaves out. */
  static JsonNode document() throws IOException {
    var yaml = new YAMLMapper();
    try (InputStream published = open("console/openapi.yaml");
        InputStream internal = open("internal-calls.yaml")) {
      return yaml.readerForUpdating(yaml.readTree(published)).readValue(internal);
    }
  }

  private static InputStream open(String file) {
    return requireNonNull(Contract.class.getResourceAsStream(file));
  }

  void admit(Context http) throws IOException {
    if (!http.endpointHandlerPath().startsWith("/")) {
      return; // One of the console's files.
    }
    // Javalin would obey it, and so let a GET delete.
    if (http.header(Header.X_HTTP_METHOD_OVERRIDE) != null) {
      throw ApiException.invalid("no call takes X-HTTP-Method-Override: send the method itself");
    }
    JsonNode call = entryOf(http);
    if (!call.has("requestBody")) {
      Bodies.expectNone(http);
    }
    try {
      checkQuery(requireNonNullElse(http.queryString(), ""), parameters(call, "query"));
      Condition.refuseUnheeded(http, parameters(call, "header").containsKey("If-Match"));
    } catch (ApiException e) {
      // Most clients read no answer until they have sent everything.
      http.bodyInputStream().transferTo(OutputStream.nullOutputStream());
      throw e;
    }
  }

  void authorize(Context http) {
    if (http.endpointHandlerPath().startsWith("/v1/")) {
      Rights.require(http, entryOf(http));
    }
  }

  /** Any other read gets one line, as it ends. */
  void beginAudit(Context http, AuditLog audit) {
    JsonNode call = entryOf(http);
    if (!TokenCheck.isRead(http)) {
      audit.begin(http, !call.path("x-changes-nothing").asBoolean());
    } else if (call.path("x-streams").asBoolean()) {
      audit.begin(http, false);
    } else if (call.path("x-polled").asBoolean()) {
      AuditLog.notePolled(http);
    }
  }

  private JsonNode entryOf(Context http) {
    String method = TokenCheck.isRead(http) ? "get" : http.method().name().toLowerCase(Locale.ROOT);
    return document.path("paths").path(http.endpointHandlerPath()).path(method);
  }

  /** Each one's schema, by its name. */
  private Map<String, JsonNode> parameters(JsonNode call, String place) {
    Map<String, JsonNode> schemas = new LinkedHashMap<>();
    for (JsonNode listed : call.path("parameters")) {
      JsonNode parameter =
          listed.has("$ref") ? document.at(listed.path("$ref").asText().substring(1)) : listed;
      if (parameter.path("in").asText().equals(place)) {
        schemas.put(parameter.path("name").asText(), parameter.path("schema"));
      }
    }
    return schemas;
  }

  /** It reads the query itself, since Javalin drops what it cannot decode. */
  private static void checkQuery(String query, Map<String, JsonNode> schemas) {
    Set<String> seen = new HashSet<>();
    for (String pair : query.split("&", -1)) {
      if (pair.isEmpty()) {
        continue;
      }
      String[] parts = pair.split("=", 2);
      String name = decoded(parts[0], parts[0]);
      JsonNode schema = schemas.get(name);
      if (schema == null) {
        throw ApiException.invalid(
            "unknown query parameter %s: this call takes %s"
                .formatted(
                    Json.printable(name),
                    schemas.isEmpty() ? "none" : String.join(", ", schemas.keySet())));
      }
      if (!seen.add(name) && !schema.has("items")) {
        throw ApiException.invalid("the query has " + name + " twice");
      }
      checkValue(
          name,
          decoded(name, parts.length == 1 ? "" : parts[1]),
          schema.has("items") ? schema.path("items") : schema);
    }
  }

  private static void checkValue(String name, String value, JsonNode schema) {
    String type = schema.path("type").asText();
    List<String> choices =
        type.equals("boolean")
            ? List.of("true", "false")
            : schema.path("enum").valueStream().map(JsonNode::asText).toList();
    if (type.equals("integer")) {
      QueryParameters.number(
          name, value, schema.path("minimum").asInt(), schema.path("maximum").asInt(1 << 30));
    } else if (!choices.isEmpty() && !choices.contains(value)) {
      throw ApiException.invalid(name + " must be " + String.join(" or ", choices));
    }
  }

  private static String decoded(String name, String text) {
    try {
      return URLDecoder.decode(text, UTF_8);
    } catch (IllegalArgumentException _) {
      throw ApiException.invalid(
          "the query parameter " + Json.printable(name) + " has a % without two hex digits");
    }
  }
}
