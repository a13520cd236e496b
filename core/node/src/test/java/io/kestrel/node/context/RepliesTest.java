package io.kestrel.node.context;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Bulkhead;
import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Link;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.ToAgent;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class RepliesTest {
  private final Replies replies = new Replies(Bulkhead.none());

  @Test
  void aLargeAnswerIsWithheldFromALinkThatItCouldClose() {
    Answer large = new Answer.Mmes(Collections.nCopies(100, new Host("mme", "realm")));
    var link = new Wire();
    int caller = open(link);
    replies.send(caller, 1, Digits.NONE, large);
    link.nearlyClosed = true;
    replies.send(caller, 2, Digits.NONE, large);
    replies.send(caller, 3, Digits.NONE, Answer.DONE);
    assertThat(link.sent)
        .containsExactly(
            new ToAgent.Reply(1, large),
            new ToAgent.Reply(2, Refusal.FATE_UNKNOWN.answer()),
            new ToAgent.Reply(3, Answer.DONE));
  }

  @Test
  void aLateReplyDoesNotReachTheLinkThatHasTakenItsCallersPlace() {
    var first = new Wire();
    var second = new Wire();
    int former = open(first);
    replies.onClose(first);
    int present = open(second);
    replies.send(former, 1, Digits.NONE, Answer.DONE);
    replies.send(present, 2, Digits.NONE, Answer.DONE);
    assertThat(first.sent).isEmpty();
    assertThat(second.sent).containsExactly(new ToAgent.Reply(2, Answer.DONE));
  }

  @Test
  void anAnswerAboutASimInASwapNamesTheNewOne() {
    var link = new Wire();
    replies.setSuccessors(imsi -> imsi + 1);
    replies.send(open(link), 1, 17, Answer.DONE);
    assertThat(link.sent).containsExactly(new ToAgent.Reply(1, Answer.DONE, 18));
  }

  private int open(Link link) {
    replies.onOpen(link);
    return replies.callerOf(link);
  }

  private static final class Wire implements Link {
    final List<ToAgent> sent = new ArrayList<>();
    boolean nearlyClosed;

    @Override
    public Endpoint peer() {
      throw new UnsupportedOperationException();
    }

    @Override
    public void send(Encodable message) {
      sent.add(ToAgent.decode(new Decoder(Encoder.bytesOf(message))));
    }

    @Override
    public boolean isWritable() {
      return true;
    }

    @Override
    public boolean isNearlyClosed() {
      return nearlyClosed;
    }

    @Override
    public void close() {}
  }
}
