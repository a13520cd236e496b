package io.kestrel.agent.messages;

import io.kestrel.protocol.Digits;
import java.util.List;

/**
 * Reads the three octets of a Visited-PLMN-Id. Their nibbles are MCC2 MCC1, MNC3 MCC3, MNC2 MNC1,
 * and MNC3 may be F (TS 29.272 7.3.9).
 */
public final class Plmn {
  /** In place of a {@linkplain #network network}: none is named. */
  public static final int NO_NETWORK = -1;

  private static final int[] SHIFTS = {16, 20, 8, 0, 4, 12};
  private static final int FILLER = 0xf;
  private static final String NAME_TAIL = "mncNNN.mccNNN.3gppnetwork.org";
  private static final int MCC_AT = NAME_TAIL.indexOf(".mcc");
  private static final int DOMAIN_AT = NAME_TAIL.indexOf(".3gpp");

  private Plmn() {}

  /** MCC and MNC as {@link Digits}, or {@link Digits#NONE} if they are not decimal. */
  public static long digits(int plmn) {
    long packed = 1;
    for (int i = 0; i < length(plmn); i++) {
      int digit = plmn >> SHIFTS[i] & 0xf;
      if (digit > 9) {
        return Digits.NONE;
      }
      packed = packed * 10 + digit;
    }
    return packed;
  }

  /** The octets for an MCC and MNC of 5 or 6 digits. */
  public static int octets(String plmn) {
    int octets = 0;
    for (int i = 0; i < SHIFTS.length; i++) {
      octets |= (i < plmn.length() ? plmn.charAt(i) - '0' : FILLER) << SHIFTS[i];
    }
    return octets;
  }

  /** Takes a network's {@link #digits}. */
  public static boolean begins(long digits, long imsi) {
    return digits != Digits.NONE && head(imsi, digits < 1_000_000 ? 5 : 6) == digits;
  }

  public static boolean isOfAny(long imsi, List<String> plmns) {
    boolean found = false;
    for (int i = 0; i < plmns.size() && !found; i++) {
      found = isOf(imsi, plmns.get(i));
    }
    return found;
  }

  public static boolean isOf(long imsi, String plmn) {
    return head(imsi, plmn.length()) == Digits.pack(plmn);
  }

  /** A leading zero in the name's MNC is taken for padding, which it nearly always is. */
  public static boolean isOfRealm(long imsi, String realm) {
    int network = networkIn(realm);
    int length = network % 1000 < 100 ? 5 : 6;
    return network != NO_NETWORK && network == network(head(imsi, length), length);
  }

  public static boolean isAmong(int plmn, List<String> plmns) {
    long digits = digits(plmn);
    for (int i = 0; i < plmns.size() && digits != Digits.NONE; i++) {
      if (Digits.pack(plmns.get(i)) == digits) {
        return true;
      }
    }
    return false;
  }

  /** 1000 × MCC + MNC. A domain name pads the MNC, so it cannot tell 01 from 001. */
  public static int network(int plmn) {
    return network(digits(plmn), length(plmn));
  }

  public static int network(String plmn) {
    return network(Digits.pack(plmn), plmn.length());
  }

  /** The PLMNs that a {@linkplain #network network} can stand for. */
  public static List<String> spellings(int network) {
    String padded = Digits.unpack(1_000_000 + network);
    return padded.charAt(3) == '0'
        ? List.of(padded.substring(0, 3) + padded.substring(4), padded)
        : List.of(padded);
  }

  /** The network in a host's or realm's name of the form of TS 23.003 19.2. */
  public static int networkIn(String name) {
    int at = lengthOf(name) - NAME_TAIL.length();
    if (!name.regionMatches(true, at, NAME_TAIL, 0, 3)
        || !name.regionMatches(true, at + MCC_AT, NAME_TAIL, MCC_AT, 4)
        || !name.regionMatches(
            true, at + DOMAIN_AT, NAME_TAIL, DOMAIN_AT, NAME_TAIL.length() - DOMAIN_AT)) {
      return NO_NETWORK;
    }
    int mnc = threeDigits(name, at + 3);
    int mcc = threeDigits(name, at + MCC_AT + 4);
    return mnc < 0 || mcc < 0 ? NO_NETWORK : 1000 * mcc + mnc;
  }

  /** A full name may end in the dot of the root, which changes nothing. */
  public static int lengthOf(String name) {
    return name.endsWith(".") ? name.length() - 1 : name.length();
  }

  private static int network(long digits, int length) {
    int mncs = length == 5 ? 100 : 1000;
    return digits == Digits.NONE ? NO_NETWORK : (int) (digits / mncs % 1000 * 1000 + digits % mncs);
  }

  /** An IMSI's first 5 or 6 digits. Packed digits follow a leading 1. */
  public static long head(long imsi, int length) {
    long end = length == 5 ? 200_000 : 2_000_000;
    long head = imsi >= 100_000_000_000_000L ? imsi / 100_000_000 : imsi; // Leaves at least 6.
    while (head >= end) {
      head /= 10;
    }
    return head;
  }

  private static int threeDigits(String text, int at) {
    int value = 0;
    for (int i = at; i < at + 3; i++) {
      int digit = Character.digit(text.charAt(i), 10);
      if (digit < 0) {
        return -1;
      }
      value = value * 10 + digit;
    }
    return value;
  }

  private static int length(int plmn) {
    return (plmn >> SHIFTS[5] & 0xf) == FILLER ? 5 : 6;
  }
}
