package io.kestrel.agent.messages;

import io.kestrel.codec.BigEndian;
import io.kestrel.diameter.AvpReader;
import io.kestrel.protocol.Hashes;
import org.jspecify.annotations.Nullable;

/** The DiameterIdentities that peers keep repeating, each decoded once. */
final class Names {
  /** Stands for one that is missing or not valid. */
  static final Name NONE = new Name(new byte[0], "");

  private static final int LEAST_SLOTS = 16;
  private static final int MOST_SLOTS = 4096;
  private static final int PROBES = 4;

  /** A name, and the {@linkplain Plmn#networkIn network} in it. */
  static final class Name {
    final String text;
    final int network;
    final long key;
    private final byte[] bytes;

    private Name(byte[] bytes, String text) {
      this.bytes = bytes;
      this.text = text;
      network = Plmn.networkIn(text);
      key = Hashes.hostKey(text);
    }
  }

  private @Nullable Name[] slots = new Name[LEAST_SLOTS];

  /** The name at which the reader stands. It is most often the same as {@code last}. */
  Name read(AvpReader avps, Name last) {
    if (last.bytes.length > 0 && avps.dataEquals(last.bytes)) {
      return last;
    }
    int hash = hash(avps);
    int slot = 0;
    for (int probe = 0; probe < PROBES; probe++) {
      slot = hash + probe & slots.length - 1;
      Name known = slots[slot];
      if (known == null) {
        break;
      }
      if (avps.dataEquals(known.bytes)) {
        return known;
      }
    }
    Name name = new Name(avps.octets(), avps.identity());
    if (slots[slot] != null && slots.length < MOST_SLOTS) {
      slots = new Name[2 * slots.length];
    } else {
      slots[slot] = name;
    }
    return name;
  }

  private static int hash(AvpReader avps) {
    byte[] bytes = avps.array();
    long hash = 0;
    int at = avps.dataOffset();
    int end = at + avps.dataLength();
    for (; at <= end - Long.BYTES; at += Long.BYTES) {
      hash = Hashes.mix(hash + BigEndian.getLong(bytes, at));
    }
    for (; at < end; at++) {
      hash = 31 * hash + bytes[at];
    }
    return (int) Hashes.mix(hash);
  }
}
