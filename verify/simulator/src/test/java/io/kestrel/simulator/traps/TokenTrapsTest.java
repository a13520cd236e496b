package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.NodeClient;
import io.kestrel.client.TokenChanges;
import io.kestrel.client.TokenWatch;
import io.kestrel.protocol.AccessToken;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.TokenList;
import io.kestrel.simulator.world.Disk;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Which tokens a site takes beside a split, a takeover and a late call. */
class TokenTrapsTest {
  private enum Verdict {
    TAKEN,
    REFUSED,
    CANNOT_TELL
  }

  private final IdentityHashMap<NodeClient, TokenWatch> watches = new IdentityHashMap<>();

  @Test
  void aWaiverThatLosesARevocationRevivesNoToken() {
    Story.tell(s -> {
      AccessToken token = create(s, A, "crm");
      s.run(500);
      s.node(B).kill();
      s.run(1500);
      revoke(s, A, token);
      s.node(C).kill();
      s.node(A).expectWaiver();
      s.node(A).losePower();
      s.restore(A, List.of(Disk.Copy.EMPTY));
      s.node(B).start();
      s.run(2000);
      s.operator.waive(A, C, shard -> shard.site() != C);

      for (int i = 0; i < 100; i++) {
        assertThat(show(s, B, token)).as("the revoked token").isNotEqualTo(Verdict.TAKEN);
        s.run(50);
      }
      assertThat(show(s, A, token)).isEqualTo(Verdict.REFUSED);
      assertThat(show(s, A, create(s, B, "next"))).isEqualTo(Verdict.TAKEN);
      s.restore(C, List.of(Disk.Copy.EMPTY));
    });
  }

  @Test
  void aSiteThatIsCutOffTakesNoTokenUntilItIsBack() {
    Story.tell(s -> {
      AccessToken old = create(s, A, "old");
      assertThat(show(s, C, old)).isEqualTo(Verdict.TAKEN);
      s.run(500);
      s.network.isolate(C);
      revoke(s, A, old);
      AccessToken late = create(s, B, "late");
      assertThat(show(s, B, old)).isEqualTo(Verdict.REFUSED);
      assertThat(show(s, C, old)).isEqualTo(Verdict.CANNOT_TELL);
      assertThat(show(s, C, late)).isEqualTo(Verdict.CANNOT_TELL);
      s.agent(C).restart();
      s.restart(C);
      s.run(1000);
      assertThat(show(s, C, old)).as("after a restart").isEqualTo(Verdict.CANNOT_TELL);
      s.network.heal();
      s.world.poll(s.cluster::isServing, 30 * TokenWatch.LEASE_NANOS);
      assertThat(show(s, C, old)).isEqualTo(Verdict.REFUSED);
      assertThat(show(s, C, late)).isEqualTo(Verdict.TAKEN);
    });
  }

  @Test
  void aRevocationOutlivesTheOwnerAndHoldsWhereOnlyTheNodeIsCutOff() {
    Story.tell(s -> {
      AccessToken token = create(s, A, "crm");
      assertThat(show(s, A, token)).isEqualTo(Verdict.TAKEN);
      s.network.separate(
          List.of(s.node(A).toString()), List.of(s.node(B).toString(), s.node(C).toString()));
      s.run(1000);
      revoke(s, B, token);
      for (int site : List.of(A, B, C)) {
        assertThat(show(s, site, token)).isNotEqualTo(Verdict.TAKEN);
      }
    });
  }

  @Test
  void aLateCopyOfItsCreationRevivesNoToken() {
    Story.tell(s -> {
      AccessToken token = create(s, A, "crm");
      revoke(s, B, token);
      s.await(s.operator.call(C, new Maintenance.ReplaceTokens(new TokenList(1, List.of(token)))));
      assertThat(show(s, C, token)).isEqualTo(Verdict.REFUSED);
    });
  }

  private static AccessToken create(Story s, int site, String name) {
    var token = new AccessToken(name, name, AccessToken.Role.CARE, List.of(), 0, "admin");
    assertThat(
            ask(s, site, (client, done) -> new TokenChanges(client).create(token, _ -> true, done)))
        .isEqualTo(Answer.DONE);
    return token;
  }

  private static void revoke(Story s, int site, AccessToken token) {
    assertThat(ask(s, site, (client, done) -> new TokenChanges(client).revoke(token, done)))
        .isEqualTo(Answer.DONE);
    s.world.run(TokenWatch.LEASE_NANOS);
  }

  private Verdict show(Story s, int site, AccessToken token) {
    Answer answer =
        ask(
            s,
            site,
            (client, done) ->
                watches.computeIfAbsent(client, TokenWatch::new).check(token.hash(), done));
    if (answer instanceof Answer.Tokens copy) {
      return copy.list().tokens().contains(token) ? Verdict.TAKEN : Verdict.REFUSED;
    }
    return Verdict.CANNOT_TELL;
  }

  private static Answer ask(Story s, int site, BiConsumer<NodeClient, Consumer<Answer>> call) {
    List<Answer> answers = new ArrayList<>();
    s.agent(site).administer(call, answers::add);
    s.world.runUntil(() -> !answers.isEmpty(), 30 * TokenWatch.LEASE_NANOS);
    return answers.getFirst();
  }
}
