package io.kestrel.agent.messages;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.protocol.Digits;
import java.util.HexFormat;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.NumericChars;
import net.jqwik.api.constraints.StringLength;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DigitAvpsTest {
  @Property(seed = "1")
  void agreesWithTheFormsOfStrings(
      @ForAll @NumericChars @StringLength(min = 1, max = 15) String digits) {
    long packed = Digits.pack(digits);
    MessageWriter text = begin().putText(Avp.USER_NAME, digits);
    MessageWriter tbcd = begin().putTbcd(Avp.MSISDN, digits);
    assertThat(DigitAvps.putText(begin(), Avp.USER_NAME, packed).toBytes())
        .isEqualTo(text.toBytes());
    assertThat(DigitAvps.putTbcd(begin(), Avp.MSISDN, packed).toBytes()).isEqualTo(tbcd.toBytes());
    assertThat(DigitAvps.text(first(text))).isEqualTo(packed);
    assertThat(DigitAvps.tbcd(first(tbcd))).isEqualTo(packed);
    assertThat(
            first(DigitAvps.putNumbered(begin(), Avp.SESSION_ID, new byte[] {';'}, packed)).text())
        .isEqualTo(";" + packed);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "ff", "1f21", "f121", "2a", "31313131313131313131313131313131"})
  void refusesWhatIsANumberInNeitherForm(String hex) {
    MessageWriter message = begin().putOctets(Avp.MSISDN, HexFormat.of().parseHex(hex));
    assertThatExceptionOfType(DiameterException.class)
        .isThrownBy(() -> DigitAvps.text(first(message)));
    assertThatExceptionOfType(DiameterException.class)
        .isThrownBy(() -> DigitAvps.tbcd(first(message)));
  }

  private static MessageWriter begin() {
    return new MessageWriter().beginRequest(Command.NOTIFY, 1, 1);
  }

  private static AvpReader first(MessageWriter message) {
    AvpReader avps = new Message().wrap(message.end().toBytes(), 0).avps();
    assertThat(avps.next()).isTrue();
    return avps;
  }
}
