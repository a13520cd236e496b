package io.kestrel.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.settings.PeerRule;
import io.kestrel.agent.settings.Route;
import io.kestrel.agent.settings.Screening;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RouteSettingsTest {
  private static final String PEER = "host: a.example, applications: gx";
  private static final String ROUTE = "application: gx, realm: '*', via: [a.example]";

  @Test
  void plainNamesGoInOrderAndADefaultRouteComesLast() {
    ClusterConfig cluster =
        parse(
            PEER + ", external: true",
            "application: Gx, realm: '*', via: [a.example, b.example, {host: c.example, weight: 30}]");
    AgentSettings settings = cluster.diameter().settings("hss", "hss", "realm");

    assertThat(settings.applicationRoutes())
        .extracting(Route::name)
        .containsExactly("gx msisdn 0044-0045", "gx *");
    assertThat(settings.applicationRoutes().getLast().targets())
        .containsExactly(
            new Route.Target("a.example", 1, 1),
            new Route.Target("b.example", 2, 1),
            new Route.Target("c.example", 1, 30));
    assertThat(settings.peers())
        .extracting(PeerRule::screening)
        .containsExactly(Screening.LOG, null);
    assertThat(ClusterConfig.parse(Path.of("f"), YamlFile.format(cluster))).isEqualTo(cluster);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          host: a.example | | f:7: | role, or applications
          host: a.example, applications: [gq] | | f:7: | 'gq' is no application
          host: a.example, applications: [0] | | f:7: | '0' is no application
          host: a.example, applications: [s6a] | | f:7: | go by roles
          host: a.example, roles: [mme], screening: log | | f:7: | add 'external: true'
          host: a.example, applications: [gy] | | f:4: | 'applications: [gx]'
          | application: gx, via: [a.example] | f:10: | a range or a realm
          | application: gx, realm: x, via: [{host: a.example, weight: 0}] | f:10: | via[0]: a weight
          | application: gx, realm: x, via: [{host: a.example, wait: 1}] | f:10: | no such setting
          | application: gx, realm: x, via: [a.example, A.example] | f:10: | each peer once
          | application: s6a, firstImsi: 1, lastImsi: 2, via: [a.example] | f:10: | move together
          | application: gx, realm: x, via: [a.example], numbers: ['49'] | f:10: | a partner's HSS
          | realm: x, via: [a.example], numbers: ['+49'] | f:10: | first digits
          | realm: x, via: [a.example], plmns: ['262'] | f:10: | 5 or 6 digits
          | realm: '*', via: [a.example], plmns: ['26201'] | f:10: | a route of its own
          """)
  void aMistakeIsNamedWithItsLine(String peer, String route, String line, String remedy) {
    assertThatThrownBy(() -> parse(peer == null ? PEER : peer, route == null ? ROUTE : route))
        .isInstanceOf(ConfigException.class)
        .hasMessageStartingWith(line)
        .hasMessageContaining(remedy);
  }

  private static ClusterConfig parse(String peer, String route) {
    return ClusterConfig.parse(
        Path.of("f"),
        """
        realm: example.org
        hssHost: hss.example.org
        sites: [{name: a, nodes: [{id: 1, host: a}]}, {name: b, nodes: [{id: 1, host: b}]}, {name: c, nodes: [{id: 1, host: c}]}]
        diameter:
          screening: log
          peers:
          - {%s}
          - {host: '*.example', applications: [16777238]}
          routes:
          - {%s}
          - {application: gx, firstMsisdn: 0044, lastMsisdn: 0045, via: [b.example]}
        """
            .formatted(peer, route));
  }
}
