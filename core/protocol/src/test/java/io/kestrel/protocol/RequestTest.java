package io.kestrel.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.MalformedException;
import org.junit.jupiter.api.Test;

class RequestTest {
  private static final PeerReport.Purge PURGE = new PeerReport.Purge(1, 2);

  @Test
  void aRetransmittedReportIsRead() {
    assertThat(Request.decode(markedAsRetransmitted(PURGE)))
        .isEqualTo(new Request.Retransmitted(PURGE));
  }

  @Test
  void aReadCannotReachTheLogAsARetransmission() {
    assertThatThrownBy(() -> Request.decode(markedAsRetransmitted(new Provision.Get(1, true))))
        .isInstanceOf(MalformedException.class);
  }

  private static Decoder markedAsRetransmitted(Request request) {
    byte tag = new Encoder().put(new Request.Retransmitted(PURGE)).toBytes()[0];
    return new Decoder(new Encoder().putByte(tag).put(request).toBytes());
  }
}
