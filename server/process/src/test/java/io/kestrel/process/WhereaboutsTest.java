package io.kestrel.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class WhereaboutsTest {
  private static final Map<String, List<String>> DNS =
      Map.of(
          "udm1.example", List.of("192.0.2.1", "2001:db8::1"),
          "all.example", List.of("192.0.2.1", "192.0.2.2"));
  private static final Whereabouts BOTH = new Whereabouts("udm1.example", "192.0.2.1");

  @Test
  void anAddressGainsTheCertifiedNameThatLeadsOnlyThere() {
    assertThat(of("192.0.2.1", "unknown.example", "all.example", "udm1.example")).isEqualTo(BOTH);
    assertThat(of("192.0.2.2", "udm1.example")).isEqualTo(new Whereabouts("", "192.0.2.2"));
  }

  @Test
  void aNameGainsItsAddress() {
    assertThat(of("udm1.example")).isEqualTo(BOTH);
    assertThat(of("unknown.example")).isEqualTo(new Whereabouts("unknown.example", ""));
  }

  private static Whereabouts of(String host, String... certified) {
    return Whereabouts.of(
        host,
        List.of(certified),
        name -> DNS.getOrDefault(name, List.of()).stream().map(InetAddress::ofLiteral).toList());
  }
}
