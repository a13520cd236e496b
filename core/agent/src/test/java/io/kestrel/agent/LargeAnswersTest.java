package io.kestrel.agent;

import static io.kestrel.agent.Rig.IMSI;
import static io.kestrel.agent.Rig.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.agent.settings.PeerRule;
import io.kestrel.agent.settings.Role;
import io.kestrel.diameter.Application;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.ImsData;
import io.kestrel.protocol.ImsIdentities;
import io.kestrel.protocol.ImsRequest;
import io.kestrel.protocol.ImsService;
import io.kestrel.protocol.RepositoryData;
import io.kestrel.protocol.ShAnswer;
import io.kestrel.protocol.Srvcc;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Bursts of UDRs. A socket is reset once 64 MiB wait for it. */
class LargeAnswersTest {
  private static final int QUEUE_BYTES = 64 << 20;
  private static final int LARGE = 35_000;
  private static final String NUMBER = "4477";

  private final Rig rig = new Rig(PeerRule.of("*.ims.example", Role.APPLICATION_SERVER));
  private final TestPeer server = open("tas");
  private int answered;
  private int served;

  @Test
  void aBurstIsAnsweredInPartsThatFitTheSocketsQueue() {
    ask(server, 2400);
    for (int round = 0; round < 3; round++) {
      assertThat(answerAll(LARGE)).isLessThan(QUEUE_BYTES);
    }
    assertThat(served).isEqualTo(2400);
  }

  @Test
  void oneWithSmallAnswersTakesFewRounds() {
    ask(server, 2000);
    for (int round = 0; round < 2; round++) {
      answerAll(10);
    }
    assertThat(served).isEqualTo(2000);
  }

  @Test
  void aServerThatIsBehindWaitsAlone() {
    server.writable = false;
    ask(server, 2200);
    assertThat(answerAll(LARGE) + answerAll(LARGE) + answerAll(LARGE))
        .isBetween(QUEUE_BYTES / 2, QUEUE_BYTES);

    TestPeer other = open("other");
    ask(other, 1);
    answerAll(LARGE);
    assertThat(other.result()).isEqualTo(Result.SUCCESS);

    server.writable = true;
    answerAll(LARGE);
    assertThat(served).isEqualTo(2200);
  }

  @Test
  void aBurstFitsAlsoIfItsAnswersSuddenlyGrow() {
    ask(server, 3000);
    answerAll(10);
    assertThat(answerAll(LARGE)).as("the bytes queued").isLessThan(QUEUE_BYTES);
    answerAll(LARGE);
    assertThat(answered).isEqualTo(3000);
    assertThat(served).isGreaterThan(2000);
  }

  @Test
  void aServerThatIsBehindIsNoOverload() {
    server.writable = false;
    ask(server, 2200);
    for (int turn = 0; turn < 200; turn++) {
      answerAll(LARGE);
      rig.advance(10 * MS);
      assertThat(rig.agent.metrics().gauges().overloaded()).isFalse();
    }
    assertThat(server.inbox).filteredOn(each -> !each.isRequest()).hasSize(2200 - answered);
  }

  /** Other peers' calls wait behind all that is open. */
  @Test
  void severalServersTogetherHaveNoMoreOpenThanOne() {
    List<TestPeer> servers = List.of(server, open("second"), open("third"), open("fourth"));
    servers.forEach(each -> ask(each, 1));
    answerAll(LARGE);
    servers.forEach(each -> ask(each, 700));
    rig.advance(MS);
    assertThat(rig.calls.size() * LARGE).isBetween(QUEUE_BYTES / 2, QUEUE_BYTES);
  }

  private static void ask(TestPeer peer, int requests) {
    for (int i = 0; i < requests; i++) {
      peer.write(
          peer.request(Command.USER_DATA)
              .beginGroup(Avp.USER_IDENTITY)
              .putText(Avp.PUBLIC_IDENTITY, "tel:+" + NUMBER)
              .endGroup()
              .putInt32(Avp.DATA_REFERENCE, 0)
              .putText(Avp.SERVICE_INDICATION, "mmtel"));
    }
  }

  /** Answers the calls that one turn starts. Returns how many bytes the server gets for them. */
  private int answerAll(int documentBytes) {
    String element = "<ServiceData>" + "x".repeat(documentBytes) + "</ServiceData>";
    var found =
        new ShAnswer(
            new ImsIdentities(
                Digits.pack(IMSI), Digits.pack(NUMBER), new ImsService.Domains("ims", "ims")),
            new ImsData(
                null, Digits.NONE, List.of(RepositoryData.of("mmtel", 0, element)), List.of()),
            null,
            Srvcc.UNKNOWN,
            false);
    int bytes = 0;
    rig.advance(MS);
    while (!rig.calls.isEmpty()) {
      boolean pulls = rig.calls.element().request() instanceof ImsRequest.Pull;
      rig.reply(pulls ? found : new Answer.Claim(Digits.pack(IMSI), 1));
      while (!server.inbox.isEmpty()) {
        Message answer = server.read();
        bytes += answer.length();
        server.queuedBytes = bytes;
        answered++;
        served += Result.orNone(answer).isSuccess() ? 1 : 0;
      }
    }
    server.queuedBytes = 0;
    return bytes;
  }

  private TestPeer open(String name) {
    rig.announceLevel8();
    TestPeer peer = rig.accept(name + ".ims.example");
    peer.write(peer.cer().putApplication(Application.SH));
    assertThat(peer.result()).isEqualTo(Result.SUCCESS);
    return peer;
  }
}
