package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.MalformedException;
import java.util.Collection;

/** The IMSIs whose leading digits lie between two prefixes of one length, as {@link Digits}. */
public record ImsiRange(long first, long last) implements Encodable {
  public static ImsiRange of(String first, String last) {
    return new ImsiRange(Digits.pack(first), Digits.pack(last));
  }

  public static boolean anyHas(Collection<ImsiRange> ranges, long imsi) {
    for (ImsiRange range : ranges) {
      if (range.has(imsi)) {
        return true;
      }
    }
    return false;
  }

  public boolean has(long imsi) {
    // Packed digits follow a leading 1, so one more digit always makes a higher number.
    long prefix = imsi;
    while (prefix > last) {
      prefix /= 10;
    }
    return prefix >= first;
  }

  public boolean covers(ImsiRange other) {
    return has(other.first) && has(other.last);
  }

  public boolean overlaps(ImsiRange other) {
    return has(other.first)
        || has(other.last)
        || other.has(first)
        || other.has(last)
        || surrounds(other)
        || other.surrounds(this);
  }

  /** Whether the other begins inside this one, though it may have fewer digits. */
  private boolean surrounds(ImsiRange other) {
    long start = other.first;
    while (start < first) {
      start *= 10;
    }
    return start <= last;
  }

  public static ImsiRange decode(Decoder in) {
    var range = new ImsiRange(in.getLong(), in.getLong());
    if (range.first <= Digits.NONE || range.last < range.first) {
      throw new MalformedException("a range of IMSIs is empty");
    }
    return range;
  }

  @Override
  public void encode(Encoder out) {
    out.putLong(first).putLong(last);
  }
}
