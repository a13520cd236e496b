package io.kestrel.load.procedure;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.aka.Vector;
import io.kestrel.check.TestSubscribers;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import java.util.HexFormat;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;

class ReadingsTest {
  private static final String REFUSED = "refused";

  @Test
  void aDamagedAiaIsReadAsIfNoneHadComeBefore() {
    MessageWriter out = begin().beginGroup(Avp.AUTHENTICATION_INFO);
    var expected = new StringBuilder();
    for (int i = 1; i <= 2; i++) {
      out.beginGroup(Avp.E_UTRAN_VECTOR).putInt32(Avp.ITEM_NUMBER, i);
      put(out, Avp.RAND, ("1" + i).repeat(16), expected);
      put(out, Avp.XRES, ("2" + i).repeat(8), expected);
      put(out, Avp.AUTN, ("3" + i).repeat(16), expected);
      put(out, Avp.KASME, ("4" + i).repeat(32), expected);
      out.endGroup();
    }
    flipEachBit(
        out.endGroup(),
        expected.toString(),
        (readings, aia) -> {
          byte[] vectors = new byte[2 * Vector.BYTES];
          int count = readings.copyVectors(aia, 2, vectors);
          return HexFormat.of().formatHex(vectors, 0, count * Vector.BYTES);
        });
  }

  @Test
  void soIsAUla() {
    MessageWriter out =
        begin()
            .beginGroup(Avp.SUBSCRIPTION_DATA)
            .putTbcd(Avp.MSISDN, TestSubscribers.msisdn(7))
            .beginGroup(Avp.APN_CONFIGURATION_PROFILE)
            .endGroup()
            .endGroup();
    flipEachBit(out, Identities.msisdn(7), Readings::msisdn);
  }

  @Test
  void soIsAClr() {
    flipEachBit(begin().putText(Avp.USER_NAME, TestSubscribers.imsi(7)), 7, Readings::subscriber);
  }

  private static MessageWriter begin() {
    return new MessageWriter()
        .beginRequest(Command.CANCEL_LOCATION, 1, 2)
        .putText(Avp.SESSION_ID, "mme-1;2;3");
  }

  private static void put(MessageWriter out, Avp avp, String hex, StringBuilder all) {
    out.putOctets(avp, HexFormat.of().parseHex(hex));
    all.append(hex);
  }

  private static void flipEachBit(
      MessageWriter out, Object expected, BiFunction<Readings, Message, Object> reading) {
    byte[] whole = out.end().toBytes();
    var used = new Readings();
    int refused = 0;
    for (int bit = Message.HEADER_BYTES * Byte.SIZE; bit < whole.length * Byte.SIZE; bit++) {
      assertThat(read(used, whole, reading)).isEqualTo(expected);
      byte[] damaged = whole.clone();
      damaged[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
      Object found = read(used, damaged, reading);
      assertThat(found).as("bit %d", bit).isEqualTo(read(new Readings(), damaged, reading));
      refused += found.equals(REFUSED) ? 1 : 0;
    }
    assertThat(refused).isPositive();
  }

  private static Object read(
      Readings readings, byte[] bytes, BiFunction<Readings, Message, Object> reading) {
    try {
      return reading.apply(readings, new Message().wrap(bytes, 0));
    } catch (DiameterException e) {
      return REFUSED;
    }
  }
}
