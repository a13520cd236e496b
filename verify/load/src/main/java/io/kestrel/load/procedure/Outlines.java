package io.kestrel.load.procedure;

import io.kestrel.codec.BigEndian;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Message;
import java.util.function.Function;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Remembers where the wanted AVPs lie in messages of one kind. A message that has the same AVP
 * headers at the same places as an earlier one would be read in the same way. To compare those is
 * far quicker than to follow them, where each read waits for the last.
 */
final class Outlines {
  private static final int SLOT_BITS = 10;
  private static final int VENDOR_HEADER_BYTES = 12;

  /** The headers are in words of eight bytes, which overlap in those with a vendor. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Outline(int length, int[] offsets, long[] headers, int[] places) {
    boolean fits(Message message) {
      if (message.length() != length) {
        return false;
      }
      byte[] bytes = message.bytes();
      int start = message.offset();
      long differences = 0;
      for (int i = 0; i < offsets.length; i++) {
        differences |= BigEndian.getLong(bytes, start + offsets[i]) ^ headers[i];
      }
      return differences == 0;
    }
  }

  private final int depth;
  private final Function<Message, int[]> search;
  private final @Nullable Outline[] known = new Outline[1 << SLOT_BITS];

  /**
   * Takes the search, which may go by AVPs' headers alone.
   *
   * @param depth how many groups deep it looks
   * @param search gives places as counts of bytes from the message's start
   */
  Outlines(int depth, Function<Message, int[]> search) {
    this.depth = depth;
    this.search = search;
  }

  /** The place of the data of the AVP at which a reader stands. */
  static int placeOf(AvpReader avp, Message message) {
    return avp.dataOffset() - message.offset();
  }

  /**
   * What the search gives for this message. The caller must not change it.
   *
   * @throws DiameterException if the search does, or an AVP within the depth cannot be framed
   */
  int[] placesIn(Message message) {
    int slot = slotOf(message);
    Outline outline = known[slot];
    if (outline == null || !outline.fits(message)) {
      outline = draw(message);
      known[slot] = outline;
    }
    return outline.places();
  }

  /** By its length, and that of its Session-Id, which differs among clients. */
  private static int slotOf(Message message) {
    int length = message.length();
    int last = Math.min(Message.HEADER_BYTES + 7, length - 1);
    int key = length << Byte.SIZE | message.bytes()[message.offset() + last] & 0xff;
    return key * 0x9e3779b1 >>> Integer.SIZE - SLOT_BITS;
  }

  private Outline draw(Message message) {
    int[] places = search.apply(message);
    var found = new IntArrayList();
    addHeaders(message, message.avps(), Message.HEADER_BYTES, depth, found);
    int[] offsets = found.toIntArray();
    long[] headers = new long[offsets.length];
    for (int i = 0; i < offsets.length; i++) {
      headers[i] = BigEndian.getLong(message.bytes(), message.offset() + offsets[i]);
    }
    return new Outline(message.length(), offsets, headers, places);
  }

  private static void addHeaders(
      Message message, AvpReader avps, int start, int depth, IntArrayList offsets) {
    while (avps.next()) {
      int data = placeOf(avps, message);
      offsets.addInt(start);
      if (data - start == VENDOR_HEADER_BYTES) {
        offsets.addInt(data - Long.BYTES);
      }
      if (depth > 0 && avps.avp().isGrouped()) {
        addHeaders(message, avps.group(), data, depth - 1, offsets);
      }
      start = data + avps.dataLength() + 3 & ~3;
    }
  }
}
