package io.kestrel.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The rules that keep generated clients safe. GeneratedClientsTest runs two such clients. */
class PublishedDescriptionTest {
  private static JsonNode document;

  @BeforeAll
  static void read() throws IOException {
    try (InputStream in = Contract.class.getResourceAsStream("console/openapi.yaml")) {
      document = new YAMLMapper().readTree(in);
    }
  }

  @Test
  void everyCallHasAnIdOfItsOwn() {
    assertThat(document.path("paths").findParents("summary"))
        .extracting(call -> call.path("operationId").asText())
        .doesNotContain("")
        .doesNotHaveDuplicates();
  }

  @Test
  void theCallsOfARestoreAreLeftOut() {
    assertThat(document.path("paths").fieldNames())
        .toIterable()
        .noneMatch(path -> path.matches(".*(unlocated/.*|:torn|tombstone|undos)"));
  }

  @Test
  void noFieldOfARequestIsSentUnasked() {
    List<String> sent = new ArrayList<>();
    List<JsonNode> bodies = document.path("paths").findValues("requestBody");
    bodies.forEach(body -> findUnasked("", body.findValue("schema"), sent));
    assertThat(bodies).isNotEmpty();
    assertThat(sent).as("these have a default, or need to be a $ref inside an allOf").isEmpty();
  }

  private static void findUnasked(String place, JsonNode listed, List<String> sent) {
    JsonNode schema = resolved(listed);
    if (schema.has("default")) {
      sent.add(place);
    }
    for (var field : schema.path("properties").properties()) {
      JsonNode type = resolved(field.getValue());
      String name = field.getKey();
      JsonNode seen = type.at("/allOf/0/type").isMissingNode() ? type : type.at("/allOf/0");
      if ((seen.has("items") || seen.has("additionalProperties"))
          && schema.path("required").valueStream().noneMatch(it -> it.asText().equals(name))) {
        sent.add(place + "/" + name);
      }
      findUnasked(place + "/" + name, type, sent);
    }
    for (String many : List.of("allOf", "oneOf", "anyOf")) {
      schema.path(many).forEach(part -> findUnasked(place, part, sent));
    }
    for (String one : List.of("items", "additionalProperties")) {
      if (schema.has(one)) {
        findUnasked(place, schema.get(one), sent);
      }
    }
  }

  private static JsonNode resolved(JsonNode schema) {
    return schema.has("$ref") ? document.at(schema.path("$ref").asText().substring(1)) : schema;
  }
}
