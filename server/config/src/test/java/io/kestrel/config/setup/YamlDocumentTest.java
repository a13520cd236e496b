package io.kestrel.config.setup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.yaml.snakeyaml.Yaml;

class YamlDocumentTest {
  private static final String FILE =
      """
      name: a-node1
      tls: {ca: ca.pem, key: key.pem}
      via:
        {b: gate}
      masterKeys:
        - master-1.key
        - {command: [cat, key]}
      peers:
        - {host: '*.mme.example', roles: [mme]}
        - host: smsc.example
          addresses: [192.0.2.1,
            192.0.2.2
          ]
        - {host: dra.example,
           relay: true}
      """;

  @Test
  void aCommentThatCannotBeKeptIsAClearError() {
    assertThatThrownBy(() -> new YamlDocument("list: [ # mine\n  one]").text())
        .hasMessageContaining("put each comment on a line of its own");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"# mine\n%s", "  # mine\n%s", "%s # mine", "# mine\n%s # too", "\n# mine\n\n%s"})
  void aCommentAtAnyLineIsKeptAndChangesNoSetting(String form) {
    List<String> clean = FILE.lines().toList();
    for (int at = 0; at < clean.size(); at++) {
      List<String> lines = new ArrayList<>(clean);
      lines.set(at, form.replace("%s", clean.get(at)));

      String written = new YamlDocument(String.join("\n", lines)).text();

      assertThat(written).as("line %d", at + 1).contains("# mine");
      assertThat(written.contains("# too")).isEqualTo(form.contains("# too"));
      assertThat(new Yaml().<Object>load(written)).isEqualTo(new Yaml().load(FILE));
    }
  }
}
