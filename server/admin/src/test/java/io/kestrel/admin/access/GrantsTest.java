package io.kestrel.admin.access;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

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

  private static Subscriber on(String apn) {
    return new Subscriber(
        1, 0, new byte[0], 0, 0, "default", false, List.of(new StaticAddress(apn, "192.0.2.1")));
  }
}
