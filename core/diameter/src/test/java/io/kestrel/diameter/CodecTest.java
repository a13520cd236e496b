package io.kestrel.diameter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class CodecTest {
  private static final HexFormat HEX = HexFormat.of();

  @Test
  void aMessageHasTheLayoutOfTheRfc() {
    byte[] bytes =
        new MessageWriter()
            .beginRequest(Command.UPDATE_LOCATION, 1, 2)
            .markRetransmitted()
            .putText(Avp.USER_NAME, "12345")
            .beginGroup(Avp.AMBR)
            .putInt24(Avp.VISITED_PLMN_ID, 0x130014)
            .endGroup()
            .end()
            .toBytes();
    assertThat(HEX.formatHex(bytes))
        .isEqualTo(
            "01000040d000013c010000230000000100000002"
                + "000000014000000d3132333435000000"
                + "0000059bc000001c000028af"
                + "0000057fc000000f000028af13001400");
    Message message = new Message().wrap(bytes, 0);
    assertThat(message.command()).isEqualTo(Command.UPDATE_LOCATION);
    assertThat(message.avps().require(Avp.AMBR).group().require(Avp.VISITED_PLMN_ID).int24())
        .isEqualTo(0x130014);
  }

  @Test
  void aReusedWriterLeavesNothingOldInThePadding() {
    MessageWriter out = new MessageWriter();
    out.beginRequest(Command.NOTIFY, 1, 1).putInt64(Avp.OC_SEQUENCE_NUMBER, -1);
    out.beginRequest(Command.NOTIFY, 1, 1).putText(Avp.USER_NAME, "1");
    assertThat(HEX.formatHex(out.toBytes())).endsWith("0931000000");
  }

  @Test
  void everyAvpHasItsOwnCode() {
    for (Avp avp : Avp.values()) {
      assertThat(Avp.find(avp.code, avp.vendor)).isEqualTo(avp);
    }
    assertThat(Avp.find(1, 193)).isEqualTo(Avp.UNKNOWN);
  }

  @Test
  void tbcdPutsTheFirstDigitLow() {
    assertThat(HEX.formatHex(Tbcd.encode("15550100123"))).isEqualTo("5155100021f3");
    assertThat(HEX.formatHex(Tbcd.encode("447700900123"))).isEqualTo("447700091032");
    assertThat(Tbcd.decode(HEX.parseHex("5155100021f3"), 0, 6)).isEqualTo("15550100123");
    assertThat(Tbcd.decode(HEX.parseHex("f121"), 0, 2)).isEmpty();
    assertThat(Tbcd.decode(HEX.parseHex("1a"), 0, 1)).isEmpty();
  }

  @Test
  void anAvpThatOverrunsOrUnderrunsIsNamedInFailedAvp() {
    for (String avp : List.of("0000010c400000ff00000000", "0000010c4000000400000000")) {
      assertThatThrownBy(() -> with(HEX.parseHex(avp)).avps().next())
          .isInstanceOfSatisfying(
              DiameterException.class,
              fault -> {
                MessageWriter out = new MessageWriter();
                fault.putDetails(out);
                assertThat(fault.result()).isEqualTo(Result.INVALID_AVP_LENGTH);
                assertThat(HEX.formatHex(out.toBytes()))
                    .isEqualTo("00000117400000140000010c4000000c00000000");
              });
    }
  }

  @Test
  void nestingHasALimit() {
    byte[] nested = new byte[0];
    for (int i = 0; i <= AvpReader.MAX_DEPTH; i++) {
      nested = new MessageWriter().putOctets(Avp.AMBR, nested).toBytes();
    }
    AvpReader avps = with(nested).avps();
    for (int i = 0; i < AvpReader.MAX_DEPTH; i++) {
      avps = avps.require(Avp.AMBR).group();
    }
    assertThatThrownBy(avps.require(Avp.AMBR)::group).isInstanceOf(DiameterException.class);
  }

  private static Message with(byte[] avps) {
    return new Message()
        .wrap(
            new MessageWriter().beginRequest(Command.NOTIFY, 1, 1).putEncoded(avps).end().toBytes(),
            0);
  }
}
