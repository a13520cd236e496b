package io.kestrel.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Level;
import java.util.List;
import org.junit.jupiter.api.Test;

class SubscriberTest {
  @Test
  void aRadioOrADoubtNeedsLevel10() {
    var amf = new NodeRegistration(NodeRegistration.Kind.AMF, new Host("amf", "a.org"), 0);
    assertThat(levelWith(amf.withPurged(true))).isEqualTo(Level.V9);
    assertThat(levelWith(amf.withRadio(RatType.EUTRA))).isEqualTo(Level.V10);
    assertThat(levelWith(amf.withDoubt(true))).isEqualTo(Level.V10);
  }

  private static Level levelWith(NodeRegistration node) {
    long imsi = Digits.pack("001010000000001");
    var data = new ImsData(null, Digits.NONE, List.of(), List.of()).withNodes(List.of(node));
    return new Subscriber(imsi, Digits.NONE, new byte[32], 0, 0, "default", false, List.of())
        .withImsData(data)
        .level();
  }
}
