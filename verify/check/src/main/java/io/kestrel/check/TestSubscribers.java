package io.kestrel.check;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/**
 * The rule that gives each test subscriber its identities and keys. One thread uses an instance.
 */
public final class TestSubscribers {
  public static final int AMF = 0x8000;

  /** The octets of Visited-PLMN-Id for 001/01. */
  public static final int PLMN = 0x00f110;

  /** An MSISDN has room for this many subscribers. */
  public static final int MAX_COUNT = 1_000_000_000;

  private static final long FIRST_PACKED_IMSI = 1_00101_0000000000L;
  private static final long FIRST_PACKED_MSISDN = 1_999_000000000L;

  /** An IMSI has this many digits. */
  public static final int IMSI_DIGITS = 15;

  private static final int KEYS_BYTES = 32;

  /** The text that is hashed, whose last digits change. */
  private final byte[] text;

  private final MessageDigest sha256;

  public TestSubscribers(long seed) {
    text = (seed + ":" + imsi(0)).getBytes(US_ASCII);
    try {
      sha256 = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }

  /** K and then OPc: the SHA-256 of "seed:imsi". */
  public byte[] keys(int subscriber) {
    return keys(subscriber, new byte[KEYS_BYTES]);
  }

  /** The same, in an array that it returns. */
  byte[] keys(int subscriber, byte[] keys) {
    Digits.put(text, text.length - Digits.COUNT, subscriber);
    sha256.update(text);
    try {
      sha256.digest(keys, 0, KEYS_BYTES);
    } catch (DigestException e) {
      throw new IllegalArgumentException("K and OPc need 32 bytes", e);
    }
    return keys;
  }

  public static String imsi(int subscriber) {
    return Long.toString(packedImsi(subscriber)).substring(1);
  }

  public static String msisdn(int subscriber) {
    return Long.toString(packedMsisdn(subscriber)).substring(1);
  }

  /** The IMSI's digits behind a leading 1. */
  public static long packedImsi(int subscriber) {
    return FIRST_PACKED_IMSI + subscriber;
  }

  /** The MSISDN's digits behind a leading 1. */
  public static long packedMsisdn(int subscriber) {
    return FIRST_PACKED_MSISDN + subscriber;
  }

  /** The subscriber with this IMSI, or -1 if the rule has none. */
  public static int ofPackedImsi(long imsi) {
    long subscriber = imsi - FIRST_PACKED_IMSI;
    return subscriber >= 0 && subscriber < MAX_COUNT ? (int) subscriber : -1;
  }
}
