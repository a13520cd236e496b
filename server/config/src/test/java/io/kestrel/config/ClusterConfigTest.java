package io.kestrel.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.protocol.Topology;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterConfigTest {
  private static final String EXAMPLE =
      YamlFile.textOf(Path.of("src/test/resources/separate-agents.yaml"));

  @Test
  void theExampleGivesATopologyWithDefaults() {
    ClusterConfig cluster = parse(EXAMPLE);
    assertThat(cluster.topology().nodes()).hasSize(3).contains(new Topology.Node(2, 1, 4, false));
    assertThat(cluster.agent(1, 1).admin()).isEqualTo(new Address("127.0.0.1", 8080));
    assertThat(cluster.members()).extracting(Member::commonName).contains("agent-2-1");
  }

  @Test
  void aByteOrderMarkAndWindowsLineEndsChangeNothing() {
    assertThat(parse("\uFEFF" + EXAMPLE.replace("\n", "\r\n"))).isEqualTo(parse(EXAMPLE));
  }

  @Test
  void whatIsWrittenReadsBack() {
    assertThat(parse(YamlFile.format(parse(EXAMPLE)))).isEqualTo(parse(EXAMPLE));
  }

  /** Release 0.8.1 refuses a file that has it, and a host may still go back to that. */
  @Test
  void trustDisksIsWrittenOnlyIfItIsOn() {
    assertThat(YamlFile.format(parse(EXAMPLE))).doesNotContain("trustDisks");
    String trusting = "trustDisks: true\n" + EXAMPLE;
    assertThat(parse(YamlFile.format(parse(trusting))).trustDisks()).isTrue();
  }

  @Test
  void andTakesAPeerAsTheManualWritesIt() {
    String pasted =
        YamlFile.format(parse(EXAMPLE))
            .replace("  peers:\n", "  peers:\n    - {host: smsc9.example, roles: [sms-centre]}\n");
    assertThat(parse(pasted).diameter().peers())
        .hasSize(parse(EXAMPLE).diameter().peers().size() + 1);
  }

  @Test
  void aSiteIsNotSuspendedWithinTheTimeOfTwoCalls() {
    String far =
        EXAMPLE.replaceAll("(?m)^(roundTripMillis|suspendAfterSeconds):.*\n", "")
            + "roundTripMillis: 500\nsuspendAfterSeconds: ";
    assertThat(parse(far + 16).suspendAfterSeconds()).isEqualTo(16);
    assertThatThrownBy(() -> parse(far + 15))
        .hasMessageContaining("suspendAfterSeconds: use at least 16 with roundTripMillis: 500");
  }

  @Test
  void leadingZerosSurviveWithoutQuotes() {
    assertThat(parse(EXAMPLE + "  homePlmns: [00101]\n").diameter().homePlmns())
        .containsExactly("00101");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          partitions: 96 | partitons: 96   | f:4: partitons: no such setting; use realm,
          partitions: 96 | partitions: 0   | f:4: partitions: use a number from 1 to 4096
          partitions: 96 | partitions: 2.5 | f:4: partitions: use a whole number
          partitions: 96 | realm: x        | f:4: correct the YAML here: Duplicate field 'realm'
          shards: 4       | shards: 99      | f:9: sites[0].nodes[0].shards: use a number from 1
          192.0.2.11:3868 | 3868            | f:11: sites[0].agents[0].diameter: use host:port
          name: b         | name: a         | f:12: sites[1].name: give each site its own name
          name: b         | name: [b]       | f:12: sites[1].name: use a single value
          "id: 1, host: 192.0.2.21" | id: 1 | f:14: sites[1].nodes[0]: add the setting 'host'
          name: b         | name: *a        | f:12: sites[1].name: write the value out
          192.0.2.31      | 192.0.2.21      | f:19: sites[2].nodes[0].port: b-node1 also uses
          shards: 4       | leaving: true   | f:8: sites[0].nodes: keep at least one node
          [mme]           | [sgsn]          | f:28: diameter.peers[1].roles[0]: use one of [mme, sms-
          [mme]           | []              | f:28: diameter.peers[1]: give the peer
          [mme]           | mme             | f:28: diameter.peers[1].roles: use a list
          203.0.113.0/24  | mme.example     | f:28: diameter.peers[1].addresses: use an IP address
          203.0.113.0/24  | any, 192.0.2.1  | f:28: diameter.peers[1].addresses: use an IP address
          [mme]           | [mme            | f:28: correct the YAML here
          """)
  void aMistakeIsNamedWithItsLine(String right, String wrong, String message) {
    assertThatThrownBy(() -> parse(EXAMPLE.replace(right, wrong)))
        .isInstanceOf(ConfigException.class)
        .hasMessageStartingWith(message)
        .hasMessageNotContaining("\n");
  }

  @Test
  void aListenerBeyondLoopbackNeedsAddressesOrTlsOfEachPeer() {
    assertThat(parse(EXAMPLE).objectionToPeers()).isEmpty();
    assertThat(parse(EXAMPLE.replace("[203.0.113.0/24]", "any")).objectionToPeers()).isEmpty();
    String open = EXAMPLE.replace("203.0.113.0/24", "");
    assertThat(parse(open).objectionToPeers().orElseThrow())
        .contains("*.mme.", "addresses: [any]")
        .doesNotContain("smsc");
    String local = open.replace("192.0.2.", "127.0.0.");
    assertThat(parse(local).objectionToPeers()).isEmpty();
    for (String listener : List.of("diameterTls", "diameterSctp")) {
      String wider = local.replace("threads: 4", listener + ": '0.0.0.0:5868'");
      assertThat(parse(wider).objectionToPeers()).isPresent();
    }
  }

  @Test
  void soDoesARelayOfMmesNeedItsNetworks() {
    String relay = "  peers:\n    - {host: dra.example, roles: [relay, mme], requireTls: true%s}\n";
    assertThat(parse(EXAMPLE.replace("  peers:\n", relay.formatted(""))).objectionToPeers())
        .hasValueSatisfying(objection -> assertThat(objection).contains("dra.example", "plmns"));
    for (String said : List.of(", plmns: ['*']", ", external: true")) {
      assertThat(parse(EXAMPLE.replace("  peers:\n", relay.formatted(said))).objectionToPeers())
          .isEmpty();
    }
  }

  @Test
  void anEmptyFileSaysWhatBelongsInIt() {
    assertThatThrownBy(() -> parse("")).hasMessageContaining("f:1: write settings as");
  }

  @Test
  void standbysAreOffUnlessAskedForAndNeedRebuilds() {
    assertThat(parse(EXAMPLE).standbys()).isFalse();
    assertThat(parse("standbys: true\n" + EXAMPLE).standbys()).isTrue();
    assertThatThrownBy(() -> parse("standbys: true\nrebuildAfterSeconds: 0\n" + EXAMPLE))
        .hasMessageContaining("standbys: none would ever be used");
  }

  @Test
  void aSuccessorKeepsThePartitionsAndTheShards() {
    ClusterConfig first = parse(EXAMPLE);
    assertThatThrownBy(() ->
            parse(EXAMPLE.replace("partitions: 96", "partitions: 128")).checkSuccessorOf(first))
        .hasMessageContaining("set it back to 96");
    assertThatThrownBy(
            () -> parse(EXAMPLE.replace("shards: 4", "shards: 2")).checkSuccessorOf(first))
        .hasMessageContainingAll(
            "a-node1 keeps its 4 shards", "add-node --shards", "remove-node a-node1");
  }

  private static ClusterConfig parse(String text) {
    return ClusterConfig.parse(Path.of("f"), text);
  }
}
