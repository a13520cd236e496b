package io.kestrel.load.procedure;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.kestrel.check.Event;
import io.kestrel.check.TestSubscribers;
import io.kestrel.codec.BigEndian;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.MessageWriter;
import java.util.Arrays;

/** Writes and reads the names of subscribers and MMEs, without strings. */
final class Identities {
  static final String MME_PREFIX = "mme-";

  private static final byte[] MME_PREFIX_BYTES = MME_PREFIX.getBytes(US_ASCII);
  private static final int MME_DIGITS = 5;
  private static final long FIRST_MME_NUMBER = 998_000_000_000L;

  /** An MSISDN or an MME's number has so many, in TBCD. */
  static final int NUMBER_BYTES = 6;

  private Identities() {}

  /** In TBCD, with the first byte highest. */
  static long msisdn(int subscriber) {
    return tbcd(TestSubscribers.packedMsisdn(subscriber));
  }

  /** The same for the number at which an MME takes texts. */
  static long numberOfMme(int mme) {
    return tbcd(FIRST_MME_NUMBER + mme);
  }

  static void putNumber(MessageWriter out, Avp avp, long tbcd) {
    int at = out.reserveOctets(avp, NUMBER_BYTES);
    BigEndian.putLong(out.array(), at, tbcd << Short.SIZE);
  }

  /** The test subscriber with this User-Name, or -1. */
  static int subscriberOf(AvpReader userName) {
    return userName.dataLength() == TestSubscribers.IMSI_DIGITS
        ? subscriberAt(userName.array(), userName.dataOffset())
        : -1;
  }

  /** The same for the digits of an IMSI. */
  static int subscriberAt(byte[] bytes, int at) {
    return TestSubscribers.ofPackedImsi(append(1, bytes, at, at + TestSubscribers.IMSI_DIGITS));
  }

  /** The simulated MME with this name. All other hosts share one number that none of ours has. */
  static int mmeOf(AvpReader host) {
    byte[] bytes = host.array();
    int from = host.dataOffset() + MME_PREFIX_BYTES.length;
    int end = Math.min(host.dataOffset() + host.dataLength(), from + MME_DIGITS + 1);
    for (int dot = from + 1; dot < end; dot++) {
      if (bytes[dot] == '.') {
        long mme = append(0, bytes, from, dot);
        boolean ours =
            mme >= 0
                && Arrays.equals(
                    bytes, host.dataOffset(), from, MME_PREFIX_BYTES, 0, MME_PREFIX_BYTES.length);
        return ours ? (int) Math.min(mme, Event.MAX_MME) : Event.MAX_MME;
      }
    }
    return Event.MAX_MME;
  }

  /** The number with these digits behind it, or -1 if they are not all digits. */
  private static long append(long number, byte[] text, int from, int to) {
    for (int i = from; i < to; i++) {
      if (text[i] < '0' || text[i] > '9') {
        return -1;
      }
      number = 10 * number + text[i] - '0';
    }
    return number;
  }

  /** Of the number's last twelve digits. */
  private static long tbcd(long number) {
    long tbcd = 0;
    for (int i = 0; i < NUMBER_BYTES; i++, number /= 100) {
      int pair = (int) (number % 100);
      tbcd |= (long) (pair % 10 << 4 | pair / 10) << Byte.SIZE * i;
    }
    return tbcd;
  }
}
