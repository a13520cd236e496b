package io.kestrel.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.agent.settings.DialledPeer;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SctpSettingsTest {
  @Test
  void anEndpointHasOneAddressOrSeveral() {
    assertThat(parse("'a:1'", "'m:1'")).isEqualTo(parse("['a:1']", "['m:1']"));
    ClusterConfig homed = parse("['a:1', 'a2:1']", "['m:2', 'm2:2'], sctp: true");
    assertThat(homed.agent(0, 1).diameterSctp())
        .extracting(Address::host)
        .containsExactly("a", "a2");
    assertThat(homed.diameter().dial().getFirst().toSetting())
        .isEqualTo(
            new DialledPeer("mme.example.org", List.of("m", "m2"), 2, DialledPeer.Transport.SCTP));
    assertThat(ClusterConfig.parse(Path.of("f"), YamlFile.format(homed))).isEqualTo(homed);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          ['a:1', 'a2:2']      | 'm:1'                        | f:4: | with the same port
          ['a:1', 'a:1']       | 'm:1'                        | f:4: | each host once
          []                   | 'm:1'                        | f:4: | each host once
          ['a:1', '0.0.0.0:1'] | 'm:1'                        | f:4: | list no other
          'a'                  | 'm:1'                        | f:4: | use host:port
          'a:1'                | {host: , port: 1}            | f:9: | use host:port
          {host: a}            | 'm:1'                        | f:4: | use host:port
          'a:1'                | ['m:1', 'm2:1']              | f:9: | add 'sctp: true'
          'a:1'                | 'm:1', sctp: true, tls: true | f:9: | choose tls or sctp
          """)
  void aMistakeIsNamedWithItsLine(String listener, String dialled, String line, String remedy) {
    assertThatThrownBy(() -> parse(listener, dialled))
        .isInstanceOf(ConfigException.class)
        .hasMessageStartingWith(line)
        .hasMessageContaining(remedy);
  }

  private static ClusterConfig parse(String listener, String dialled) {
    return ClusterConfig.parse(
        Path.of("f"),
        """
        realm: example.org
        hssHost: hss.example.org
        sites:
        - {name: a, nodes: [{id: 1, host: a, agent: {diameterSctp: %s}}]}
        - {name: b, nodes: [{id: 1, host: b}]}
        - {name: c, nodes: [{id: 1, host: c}]}
        diameter:
          peers: [{host: mme.example.org, roles: [mme]}]
          dial: [{host: mme.example.org, address: %s}]
        """
            .formatted(listener, dialled));
  }
}
