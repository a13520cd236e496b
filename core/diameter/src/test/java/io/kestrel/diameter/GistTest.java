package io.kestrel.diameter;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class GistTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void aRequestIsLikeAKnownGistJustWhenItHasThatGist() {
    var full = new Gist();
    var like = new Gist();
    assertThat(full.read(view(request()))).isTrue();
    byte[] known = full.toBytes();
    int alike = 0;
    for (int i = 0; i < 100_000; i++) {
      byte[] bytes = request();
      for (int flips = random.nextInt(3); flips > 0; flips--) {
        bytes[random.nextInt(4, bytes.length)] ^= (byte) (1 << random.nextInt(8));
      }
      bytes[3] -= (byte) (random.nextInt(20) == 0 ? random.nextInt((bytes[3] & 0xff) / 8 + 1) : 0);
      Message request = view(bytes);
      boolean same = full.read(request) && full.is(known);
      assertThat(like.readLike(request, known)).isEqualTo(same);
      if (same) {
        alike++;
        assertThat(like.at(Gist.Part.USER_NAME, request).text())
            .isEqualTo(request.avps().require(Avp.USER_NAME).text());
        assertThat(packedAnswer(like, request)).isEqualTo(answer(request));
      }
    }
    assertThat(alike).isBetween(30_000, 80_000);
  }

  @Test
  void digitsAreReadAndWrittenAsTextHasThem() {
    for (int i = 0; i < 100_000; i++) {
      int count = random.nextInt(1, 17);
      String digits =
          ("" + random.nextLong(1_000_000_000_000_000_000L, Long.MAX_VALUE)).substring(19 - count);
      byte[] text = new byte[count];
      Decimal.write(Long.parseLong("1" + digits), count, text, 0);
      assertThat(text).asString().isEqualTo(digits);
      text[random.nextInt(count)] += (byte) (i % 2 * random.nextInt());
      String changed = new String(text, StandardCharsets.ISO_8859_1);
      AvpReader avp =
          view(begin().putOctets(Avp.USER_NAME, text).end().toBytes())
              .avps()
              .require(Avp.USER_NAME);
      assertThat(Decimal.read(avp, count))
          .isEqualTo(changed.matches("[0-9]+") ? Long.parseLong("1" + changed) : Decimal.INVALID);
    }
  }

  private static byte[] answer(Message request) {
    Envelope envelope = Envelope.of(request);
    return envelope.endAnswer(envelope.beginAnswer(new MessageWriter(), Result.SUCCESS)).toBytes();
  }

  private static byte[] packedAnswer(Gist gist, Message request) {
    byte[] packed = new byte[3 + gist.envelopeBytes(request)];
    gist.packEnvelope(request, packed, 3);
    assertThat(PackedEnvelope.sessionHash(packed, 3)).isEqualTo(Envelope.of(request).sessionHash());
    MessageWriter out = PackedEnvelope.beginAnswer(new MessageWriter(), Application.S6A, packed, 3);
    return PackedEnvelope.endAnswer(out.putResult(Result.SUCCESS), packed, 3).toBytes();
  }

  private byte[] request() {
    return begin()
        .putText(Avp.SESSION_ID, "s".repeat(random.nextInt(40)))
        .putText(Avp.ORIGIN_HOST, "mme")
        .putText(Avp.USER_NAME, "" + random.nextInt())
        .putText(Avp.PROXY_INFO, "p".repeat(random.nextInt(9)))
        .putText(Avp.SM_RP_SMEA, "" + random.nextInt())
        .putText(Avp.PROXY_INFO, "q".repeat(random.nextInt(9)))
        .putInt24(Avp.VISITED_PLMN_ID, 1)
        .end()
        .toBytes();
  }

  private MessageWriter begin() {
    return new MessageWriter()
        .beginRequest(Command.UPDATE_LOCATION, random.nextInt(), random.nextInt());
  }

  private static Message view(byte[] bytes) {
    return new Message().wrap(bytes, 0);
  }
}
