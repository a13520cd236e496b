package io.kestrel.admin.access;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Attributes;
import io.kestrel.protocol.StaticAddress;
import io.kestrel.protocol.Subscriber;
import java.util.List;
import org.junit.jupiter.api.Test;

class GrantsTest {
  @Test
  void anAddressThatIsHeldOnOneApnNeedsAGrantOnAnother() {
    var none = new Grants(List.of());
    none.require(on("corp"), on("corp"));
    assertThatThrownBy(() -> none.require(on("internet"), on("corp")))
        .hasMessageContaining("no grant for that address");
  }

  @Test
  void aRateThatIsHeldInOneDirectionNeedsAGrantInTheOther() {
    Subscriber stored = with(Attributes.NONE.with(Attribute.DOWNLINK, "900"));
    Subscriber wanted = with(stored.attributes().with(Attribute.UPLINK, "900"));
    assertThatThrownBy(() -> new Grants(List.of()).require(wanted, stored))
        .hasMessageContaining("no grant for that rate");
    new Grants(List.of("rate:0900")).require(wanted, stored);
  }

  private static Subscriber with(Attributes own) {
    return new Subscriber(1, 0, new byte[0], 0, 0, "default", false, List.of(), own);
  }

  private static Subscriber on(String apn) {
    return new Subscriber(
        1, 0, new byte[0], 0, 0, "default", false, List.of(new StaticAddress(apn, "192.0.2.1")));
  }
}
