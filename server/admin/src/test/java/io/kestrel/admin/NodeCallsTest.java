package io.kestrel.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.api.AdminClient;
import io.kestrel.api.Existing;
import io.kestrel.api.SubscriberWrite;
import io.kestrel.client.NodeClient;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What the server asks of a node. */
class NodeCallsTest {
  private static final String IMSI = "001010000000001";

  private final NodeClient client = PlayedAgent.clientOf(1);
  private final PlayedNode node = new PlayedNode(client);
  private PlayedAgent agent;
  private AdminClient api;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    agent = new PlayedAgent(client, node, folder);
    api = agent.api;
  }

  @AfterEach
  void stop() throws IOException {
    agent.close();
  }

  @Test
  void theSqnMarkIsAskedForOnce() {
    api.get(IMSI);
    node.served.clear();
    api.get(IMSI);
    assertThat(node.served).singleElement().isInstanceOf(Provision.Get.class);
  }

  @Test
  void aShownSqnCostsAPatchNoFurtherCall() {
    long shown = api.get(IMSI).sqn();
    node.served.clear();
    api.call("PATCH", AdminClient.subscriberPath(IMSI), Map.of("barred", true), JsonNode.class);
    int calls = node.served.size();
    api.call("PATCH", AdminClient.subscriberPath(IMSI), Map.of("sqn", shown), JsonNode.class);
    assertThat(node.served).hasSize(2 * calls);
    assertThat(((Provision.Put) node.served.getLast()).subscriber().seq()).isZero();
  }

  @Test
  void aProfileChangeOutwaitsAnAgentThatDiedInOne() throws Exception {
    long heldNanos =
        agent
            .reactor
            .submit(() -> {
              node.serve(new Provision.ClaimNumber(2, 77, 0));
              return client.nowNanos();
            })
            .get();
    putProfile();
    assertThat(node.profile.roaming()).isFalse();
    assertThat(Duration.ofNanos(agent.reactor.submit(client::nowNanos).get() - heldNanos))
        .isGreaterThan(Duration.ofSeconds(15));
  }

  @Test
  void anAgentThatPausesAfterItsCheckWritesNothing() {
    node.afterAnswer =
        request -> {
          if (request instanceof Provision.GetItems) {
            client.setTime(client.nowNanos() + Duration.ofSeconds(15).toNanos());
          }
        };
    assertThatThrownBy(this::putProfile).hasMessageContaining("try again");
    assertThat(node.profile.roaming()).isTrue();
  }

  @ParameterizedTest
  @EnumSource(names = {"KEEP", "MERGE", "RAISE"})
  void aRowThatIsSentAgainStillCountsAsAdded(Existing existing) {
    var row = new SubscriberWrite(IMSI, null, null, null, null, null, null, null, null, null, null);
    int reads = existing == Existing.KEEP ? 1 : 2;
    node.script.addAll(Collections.nCopies(reads, new Answer.Missing(0)));
    node.script.add(Refusal.FATE_UNKNOWN.answer());
    assertThat(api.bulk(List.of(row).iterator(), existing).created()).isOne();
    node.script.add(Refusal.FATE_UNKNOWN.answer());
    assertThat(api.bulk(List.of(row).iterator(), existing).created()).isZero();
  }

  @Test
  void aForgetWhoseFirstAnswerWasLostDoesNotCallItsCountExact() {
    node.script.addAll(List.of(Refusal.FATE_UNKNOWN.answer(), new Answer.Forgotten(0)));
    assertThat(forget().path("exact").asBoolean()).isFalse();
    node.script.addAll(List.of(Refusal.BUSY.answer(), new Answer.Forgotten(3)));
    JsonNode outcome = forget();
    assertThat(outcome.path("exact").asBoolean()).isTrue();
    assertThat(outcome.path("dropped").asInt()).isEqualTo(3);
  }

  @Test
  void aChangeInDoubtIsNotCalledBusyBecauseItsRepeatsWere() {
    List<Runnable> changes =
        List.of(this::forget, () -> api.call("DELETE", "/v1/sites/a/drain", null, JsonNode.class));
    for (Runnable change : changes) {
      node.script.add(Refusal.FATE_UNKNOWN.answer());
      node.script.addAll(Collections.nCopies(3, Refusal.BUSY.answer()));
      assertThatThrownBy(change::run).hasMessageContaining("is unknown");
      node.script.addAll(Collections.nCopies(4, Refusal.BUSY.answer()));
      assertThatThrownBy(change::run).hasMessageContaining("busy");
    }
  }

  private JsonNode forget() {
    return api.call("DELETE", "/v1/peers/mme/notices?confirm=mme", null, JsonNode.class);
  }

  private void putProfile() {
    api.call("PUT", "/v1/profiles/default", Map.of("roaming", false), JsonNode.class);
  }
}
