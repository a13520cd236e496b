package io.kestrel.agent.app.swx;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Encoder;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Attributes;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Subscription;
import java.util.List;
import org.junit.jupiter.api.Test;

class Non3gppUserDataTest {
  @Test
  void aResponderKeepsItsPriorityOnWifi() {
    Profile profile =
        Profile.DEFAULT.with(
            Profile.DEFAULT.apns(), Attributes.NONE.with(Attribute.MPS_PRIORITY, "eps"));
    var out = new MessageWriter();

    Non3gppUserData.put(
        out, new Subscription(1, false, true, Encoder.bytesOf(profile), List.of(), 0));

    assertThat(out.toBytes())
        .containsSequence(new MessageWriter().putInt32(Avp.MPS_PRIORITY, 2).toBytes());
  }
}
