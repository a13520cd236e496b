package io.kestrel.agent.watch;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.protocol.Digits;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TracesTest {
  private static final String VALUE = "0123456789abcdef";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "AUTHENTICATION_INFO E_UTRAN_VECTOR RAND",
        "AUTHENTICATION_INFO E_UTRAN_VECTOR XRES",
        "AUTHENTICATION_INFO E_UTRAN_VECTOR AUTN",
        "AUTHENTICATION_INFO E_UTRAN_VECTOR KASME",
        "AUTHENTICATION_INFO UTRAN_VECTOR CONFIDENTIALITY_KEY",
        "AUTHENTICATION_INFO UTRAN_VECTOR INTEGRITY_KEY",
        "AUTHENTICATION_INFO GERAN_VECTOR KC",
        "AUTHENTICATION_INFO GERAN_VECTOR SRES",
        "REQUESTED_EUTRAN_AUTHENTICATION_INFO RE_SYNCHRONIZATION_INFO",
        "SIP_AUTH_DATA_ITEM SIP_AUTHENTICATE",
        "SIP_AUTH_DATA_ITEM SIP_AUTHORIZATION",
        "SIP_AUTH_DATA_ITEM CONFIDENTIALITY_KEY",
        "SIP_AUTH_DATA_ITEM INTEGRITY_KEY",
        "SIP_AUTH_DATA_ITEM UNKNOWN",
        "FAILED_AVP SIP_AUTH_DATA_ITEM SIP_AUTHORIZATION",
        "UNKNOWN"
      })
  void whatIsSecretOrUnknownIsZeroed(String path) {
    assertThat(traced(path)).doesNotContain(VALUE).endsWith("\0".repeat(VALUE.length()));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "USER_NAME",
        "SUBSCRIPTION_DATA MSISDN",
        "SIP_AUTH_DATA_ITEM SIP_AUTHENTICATION_SCHEME"
      })
  void whatIsHarmlessIsShown(String path) {
    assertThat(traced(path)).endsWith(VALUE);
  }

  private static String traced(String path) {
    List<Avp> avps = Stream.of(path.split(" ", -1)).map(Avp::valueOf).toList();
    List<Avp> groups = avps.subList(0, avps.size() - 1);
    var message = new MessageWriter().beginRequest(Command.AUTHENTICATION_INFORMATION, 1, 1);
    groups.forEach(message::beginGroup);
    message.putOctets(avps.getLast(), VALUE.getBytes(ISO_8859_1));
    groups.forEach(_ -> message.endGroup());

    List<Traces.Traced> seen = new ArrayList<>();
    var traces = new Traces(() -> 0);
    long imsi = Digits.pack("001010000000001");
    traces.start(imsi, Digits.NONE, 1, seen::add);
    traces.offer(imsi, "peer", true, message.end().toBytes(), 0);
    return new String(seen.getFirst().message(), ISO_8859_1);
  }
}
