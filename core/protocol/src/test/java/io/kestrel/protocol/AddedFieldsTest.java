package io.kestrel.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.MalformedException;
import org.junit.jupiter.api.Test;

/** Two releases on one link, of which the newer has more fields. */
class AddedFieldsTest {
  private static final int FROM_A_LATER_RELEASE = 200;
  private static final PeerReport.Notify PLAIN =
      new PeerReport.Notify(1, 2, true, false, true, "", 0);
  private static final PeerReport.Notify WITH_GATEWAY =
      new PeerReport.Notify(1, 2, true, false, true, "ims", 300);

  @Test
  void aNewerReaderTakesDefaultsForWhatAnOlderWriterLacks() {
    Encoder older =
        new Encoder()
            .putByte(4)
            .putLong(1)
            .putLong(2)
            .putBoolean(true)
            .putBoolean(false)
            .putBoolean(true);
    assertThat(Request.decode(new Decoder(older.toBytes()))).isEqualTo(PLAIN);
    assertThat(Encoder.bytesOf(PLAIN)).as("a default takes no room").isEqualTo(older.toBytes());
  }

  @Test
  void anOlderReaderPassesOverWhatANewerWriterAdds() {
    var call = new ToNode.Call(7, 8, new Request.Retransmitted(WITH_GATEWAY));
    Encoder newer = new Encoder().put(new ToNode.Call(7, 8, new Request.Retransmitted(PLAIN)));
    newer
        .putAdded(FROM_A_LATER_RELEASE, "x".repeat(200), "")
        .putAdded(2, 300, 0)
        .putAdded(FROM_A_LATER_RELEASE + 1, -1, 0)
        .putAdded(1, "ims", "");
    assertThat(ToNode.decode(new Decoder(newer.toBytes()))).isEqualTo(call);
  }

  @Test
  void aMessageAndTheRequestInsideItGainFieldsApart() {
    var in =
        new Decoder(
            new Encoder()
                .put(new ToNode.Call(7, 8, WITH_GATEWAY))
                .putAdded(FROM_A_LATER_RELEASE, 9, 0)
                .toBytes());
    assertThat(ToNode.decode(in)).isEqualTo(new ToNode.Call(7, 8, WITH_GATEWAY));
    assertThat(in.getAdded(FROM_A_LATER_RELEASE, 0)).isEqualTo(9);
  }

  @Test
  void aFieldThatOverrunsItsMessageIsMalformed() {
    byte[] bytes = Encoder.bytesOf(WITH_GATEWAY);
    assertThatThrownBy(() -> Request.decode(new Decoder(bytes, 0, bytes.length - 1)))
        .isInstanceOf(MalformedException.class);
  }
}
