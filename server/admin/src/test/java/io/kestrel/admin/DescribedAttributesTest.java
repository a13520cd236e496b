package io.kestrel.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.kestrel.protocol.Attribute;
import java.io.IOException;
import java.io.InputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DescribedAttributesTest {
  @ParameterizedTest
  @CsvSource({"PROFILE, Profile", "APN, Apn", "PARTNER, Partner", "SUBSCRIBER, Subscriber"})
  void openApiHasEveryAttribute(Attribute.Scope scope, String schema) throws IOException {
    try (InputStream in = Contract.class.getResourceAsStream("console/openapi.yaml")) {
      JsonNode fields =
          new YAMLMapper().readTree(in).at("/components/schemas/" + schema + "/properties");
      assertThat(scope.attributes()).allMatch(each -> fields.has(each.field));
    }
  }
}
