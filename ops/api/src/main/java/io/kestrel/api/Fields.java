package io.kestrel.api;

import static java.util.Objects.requireNonNullElse;

import io.kestrel.aka.Sqn;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.ImsiRange;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Syntax;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Checks single values. A message never quotes one: a misplaced column may hold a key. */
public final class Fields {
  public static final long MAX_SQN = sqnOf(Sqn.MAX_SEQ);

  /** MCC, MNC and at least one digit of MSIN (TS 23.003 2.2). */
  private static final int MIN_IMSI_DIGITS = 6;

  private static final int KEY_BYTES = 16;

  private Fields() {}

  public static long imsi(@Nullable String text) {
    long imsi = text == null || text.length() < MIN_IMSI_DIGITS ? Digits.NONE : Digits.pack(text);
    if (imsi == Digits.NONE) {
      throw ApiException.invalid("imsi must be 6 to 15 digits");
    }
    return imsi;
  }

  public static ImsiRange imsiPrefix(@Nullable String text) {
    if (text == null || !text.matches("[0-9]{5,15}")) {
      throw ApiException.invalid("a prefix is an MCC, an MNC and any further digits of an IMSI");
    }
    return ImsiRange.of(text, text);
  }

  public static long msisdn(String text) {
    long msisdn = Digits.pack(text.startsWith("+") ? text.substring(1) : text);
    if (msisdn == Digits.NONE) {
      throw ApiException.invalid("msisdn must be 1 to 15 digits");
    }
    return msisdn;
  }

  public static byte[] key(String field, String text) {
    return hex(field, text, KEY_BYTES);
  }

  public static int amf(String text) {
    return Short.toUnsignedInt(ByteBuffer.wrap(hex("amf", text, Short.BYTES)).getShort());
  }

  public static long seqOf(long sqn) {
    return Sqn.seq(inRange("sqn", sqn, 0, MAX_SQN));
  }

  /** The highest SQN that has this SEQ. */
  public static long sqnOf(long seq) {
    return Sqn.of(Math.min(seq, Sqn.MAX_SEQ), Sqn.IND_COUNT - 1);
  }

  /** An APN's network identifier (TS 23.003 9.1), in lower case since its case means nothing. */
  public static String apn(@Nullable String text) {
    return spelt("an APN", Syntax.APN, text);
  }

  /** The name of a profile or a site. */
  public static String name(String field, @Nullable String text) {
    return spelt(field, Syntax.NAME, text);
  }

  /** Has a check's complaint say in which part of a document it arose. */
  public static <T> T within(String part, Supplier<T> check) {
    try {
      return check.get();
    } catch (ApiException e) {
      throw new ApiException(e.status(), "in " + part + ", " + e.reason());
    }
  }

  public static long inRange(String field, long value, long min, long max) {
    if (value < min || value > max) {
      throw ApiException.invalid(field + " must be from " + min + " to " + max);
    }
    return value;
  }

  static int optional(String field, @Nullable Integer value, int usual, int min, int max) {
    return (int) inRange(field, requireNonNullElse(value, usual), min, max);
  }

  /** Sixteen hex digits that change with anything in the item. */
  public static String fingerprint(Item item) {
    return HexFormat.of().toHexDigits(item.fingerprint());
  }

  private static String spelt(String field, Syntax syntax, @Nullable String text) {
    String spelt = text == null ? null : syntax.spelling().apply(text);
    if (spelt == null) {
      throw ApiException.invalid(field + " must be " + syntax.expected());
    }
    return spelt;
  }

  private static byte[] hex(String field, String text, int bytes) {
    try {
      if (text.length() == 2 * bytes) {
        return HexFormat.of().parseHex(text);
      }
    } catch (IllegalArgumentException _) {
      // Reported below, without the value.
    }
    throw ApiException.invalid(field + " must be " + 2 * bytes + " hex digits");
  }
}
