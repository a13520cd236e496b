package io.kestrel.diameter;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class GlanceTest {
  private static final byte[] ENDING = new MessageWriter().putResult(Result.TOO_BUSY).toBytes();
  private static final int[] LONGEST = {4, 40, 100, 700};

  private final SplittableRandom random = new SplittableRandom(1);
  private final Glance glance = new Glance();
  private final MessageWriter out = new MessageWriter();
  private final AnswerRun run = new AnswerRun();

  /** Requests of one kind differ in nothing that a glance goes by. */
  private record Sent(int kind, byte[] bytes) {}

  @Test
  void eachOfARunIsAlikeAndGetsItsOwnAnswer() {
    int runs = 0;
    int requests = 0;
    for (int read = 0; read < 500; read++) {
      List<Sent> sent = oneRead();
      var stream = new ByteArrayOutputStream();
      sent.forEach(one -> stream.writeBytes(one.bytes));
      byte[] bytes = stream.toByteArray();
      var view = new Message();
      int next = 0;
      for (int at = 0; at < bytes.length; at = view.offset() + view.length(), runs++) {
        assertThat(glance.at(view.wrap(bytes, at, bytes.length))).isTrue();
        glance.putAnswer(out, view, Result.TOO_BUSY, ENDING);
        glance.takeAlike(view, run);
        checkRun(sent.subList(next, next + run.count()));
        next += run.count();
      }
      assertThat(next).isEqualTo(sent.size());
      requests += next;
    }
    assertThat(requests).as("most are in runs").isGreaterThan(4 * runs);
  }

  private void checkRun(List<Sent> requests) {
    for (int i = requests.size() - 1; i >= 0; i--) {
      Message request = new Message().wrap(requests.get(i).bytes, 0);
      Envelope envelope = Envelope.of(request);
      run.address(i, out.array(), 0);
      assertThat(requests.get(i).kind).isEqualTo(requests.getFirst().kind);
      assertThat(out.toBytes())
          .isEqualTo(envelope.beginAnswer(new MessageWriter(), Result.TOO_BUSY).end().toBytes());
      if (requests.size() > 1) {
        assertThat(run.endToEndId(i)).isEqualTo(request.endToEndId());
      }
    }
  }

  private List<Sent> oneRead() {
    List<Sent> sent = new ArrayList<>();
    byte[] session = new byte[random.nextInt(LONGEST[random.nextInt(LONGEST.length)])];
    int changes = random.nextInt(4);
    int kind = 0;
    for (int left = 1 + random.nextInt(200); left > 0; left--) {
      kind ^= random.nextInt(40) == 0 ? 1 << random.nextInt(4) : 0;
      for (int i = 0; i < changes && session.length > 0; i++) {
        session[session.length - 1 - (i == 0 ? 0 : random.nextInt(session.length))]++;
      }
      sent.add(new Sent(kind, request(kind, session)));
    }
    return sent;
  }

  /** All kinds have one length. */
  private byte[] request(int kind, byte[] session) {
    Command command =
        (kind & 1) == 0 ? Command.AUTHENTICATION_INFORMATION : Command.UPDATE_LOCATION;
    MessageWriter request =
        new MessageWriter()
            .beginRequest(command, random.nextInt(), random.nextInt())
            .putOctets(Avp.SESSION_ID, session);
    for (int at = Message.HEADER_BYTES + 8 + session.length; at < request.length(); at++) {
      request.array()[at] = (byte) random.nextInt();
    }
    return request
        .putInt32(Avp.DRMP, kind & 2)
        .putOctets(Avp.USER_NAME, new byte[(kind & 4) == 0 ? 15 : 14])
        .putInt32((kind & 8) == 0 ? Avp.AUTH_SESSION_STATE : Avp.VENDOR_ID, random.nextInt())
        .end()
        .toBytes();
  }
}
