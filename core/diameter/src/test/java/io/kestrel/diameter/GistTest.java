package io.kestrel.diameter;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.BigEndian;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class GistTest {
  private final SplittableRandom random = new SplittableRandom(1);

  /** By how much the parts' lengths vary. */
  private int spread;

  @Test
  void aRequestOfAKnownShapeHasThatGistAndItsPartsAreFound() {
    var full = new Gist();
    var like = new Gist();
    Message model = view(request());
    assertThat(full.read(model)).isTrue();
    byte[] known = full.toBytes();
    Shape shape = Objects.requireNonNull(full.shapeOf(model));
    int alike = 0;
    for (int i = 0; i < 100_000; i++) {
      byte[] sound = request();
      assertThat(like.readLike(view(sound), shape)).isTrue();
      Message request = damaged(sound);
      if (like.readLike(request, shape)) {
        alike++;
        assertThat(full.read(request) && full.is(known)).isTrue();
        checkParts(like, request);
      }
    }
    assertThat(alike).isBetween(30_000, 80_000);
  }

  @Test
  void requestsWithOneGistHaveTheSameAvpsInTheSameGroups() {
    var gist = new Gist();
    Map<String, String> outlines = new HashMap<>();
    for (int i = 0; i < 100_000; i++) {
      spread = i % 2 * 9;
      Message request = damaged(request());
      if (gist.read(request)) {
        String outline = outline(request.avps());
        assertThat(outlines.computeIfAbsent(HexFormat.of().formatHex(gist.toBytes()), _ -> outline))
            .isEqualTo(outline);
        if (outline.equals(outline(view(request()).avps()))) {
          checkParts(gist, request);
        }
      }
    }
    assertThat(outlines).as("the parts' data makes no new gist").hasSizeLessThan(25_000);
  }

  @Test
  void aNumberInTbcdIsReadAsItWasWritten() {
    for (int i = 0; i < 10_000; i++) {
      int count = random.nextInt(1, 19);
      String digits =
          ("" + random.nextLong(1_000_000_000_000_000_000L, Long.MAX_VALUE)).substring(19 - count);
      byte[] octets = Tbcd.encode(digits);
      assertThat(Tbcd.decode(octets, 0, octets.length)).isEqualTo(digits);
    }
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

  private static void checkParts(Gist gist, Message request) {
    assertThat(gist.digits(Gist.Part.USER_NAME, request, 0))
        .isEqualTo(digitsOf(request.avps().require(Avp.USER_NAME)));
    assertThat(gist.digits(Gist.Part.IMEI, request, 0))
        .isEqualTo(
            digitsOf(request.avps().require(Avp.TERMINAL_INFORMATION).group().require(Avp.IMEI)));
    AvpReader vectors = request.avps().require(Avp.REQUESTED_EUTRAN_AUTHENTICATION_INFO).group();
    assertThat(gist.int32(Gist.Part.EUTRAN_VECTORS, request))
        .isEqualTo(
            BigEndian.getInt(
                request.bytes(), vectors.require(Avp.NUMBER_OF_REQUESTED_VECTORS).dataOffset()));
    assertThat(packedAnswer(gist, request)).isEqualTo(answer(request));
    var glance = new Glance();
    glance.at(request);
    assertThat(gist.subscriberHash(request)).isEqualTo(glance.subscriberHash(request));
  }

  private static long digitsOf(AvpReader avp) {
    return Decimal.read(avp, avp.dataLength());
  }

  private static String outline(AvpReader avps) {
    var outline = new StringBuilder();
    while (avps.next()) {
      outline.append(avps.avp()).append(' ');
      if (avps.avp() == Avp.TERMINAL_INFORMATION
          || avps.avp() == Avp.REQUESTED_EUTRAN_AUTHENTICATION_INFO) {
        for (AvpReader members = avps.group(); members.next(); ) {
          outline.append('>').append(members.avp()).append(' ');
        }
      }
    }
    return outline.toString();
  }

  /** It lies at any place in its array. */
  private Message damaged(byte[] bytes) {
    for (int flips = random.nextInt(3); flips > 0; flips--) {
      bytes[random.nextInt(4, bytes.length)] ^= (byte) (1 << random.nextInt(8));
    }
    bytes[3] -= (byte) (random.nextInt(20) == 0 ? random.nextInt((bytes[3] & 0xff) / 8 + 1) : 0);
    int offset = random.nextInt(50);
    byte[] read = new byte[offset + bytes.length];
    System.arraycopy(bytes, 0, read, offset, bytes.length);
    return new Message().wrap(read, offset);
  }

  private byte[] request() {
    return begin()
        .putText(Avp.SESSION_ID, "s".repeat(random.nextInt(40)))
        .putText(Avp.ORIGIN_HOST, "mme")
        .putText(Avp.USER_NAME, digits(6))
        .putText(Avp.PROXY_INFO, digits(1))
        .beginGroup(Avp.TERMINAL_INFORMATION)
        .putText(Avp.IMEI, "" + random.nextLong(10_000_000_000_000L, 99_000_000_000_000L))
        .putInt32(Avp.RAT_TYPE, random.nextInt())
        .endGroup()
        .putText(Avp.SM_RP_SMEA, digits(3))
        .beginGroup(Avp.REQUESTED_EUTRAN_AUTHENTICATION_INFO)
        .putInt32(Avp.NUMBER_OF_REQUESTED_VECTORS, random.nextInt())
        .endGroup()
        .putText(Avp.PROXY_INFO, digits(8))
        .putInt24(Avp.VISITED_PLMN_ID, 1)
        .end()
        .toBytes();
  }

  private String digits(int least) {
    return Long.toString(random.nextLong(1L << 60, 1L << 62))
        .substring(1, 1 + least + random.nextInt(1 + spread));
  }

  private MessageWriter begin() {
    return new MessageWriter()
        .beginRequest(Command.UPDATE_LOCATION, random.nextInt(), random.nextInt());
  }

  private static Message view(byte[] bytes) {
    return new Message().wrap(bytes, 0);
  }
}
