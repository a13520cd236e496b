package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import java.util.List;

/**
 * The subscribers of a partition whose present state a bug keeps from a read of many. Each is set
 * aside with a change that may have been acknowledged, or cannot be read.
 *
 * @param imsis all of the partition's, also those that have no row
 * @param unread the rows that this answer has passed over, each as a tombstone with its SEQ
 */
public record Withheld(List<Long> imsis, List<Subscriber> unread) implements Encodable {
  public static final Withheld NONE = new Withheld(List.of(), List.of());

  private static final int FIELD = 30;

  public boolean has(SubscriberState state) {
    return !imsis.isEmpty() && imsis.contains(state.subscriber().imsi());
  }

  public static Withheld decode(Decoder in) {
    return new Withheld(in.getAll(Decoder::getLong), in.getAll(Subscriber::decode));
  }

  @Override
  public void encode(Encoder out) {
    out.putAll(imsis, out::putLong).putAll(unread, out::put);
  }

  static Withheld addedTo(Decoder answer) {
    return answer.getAdded(FIELD, Withheld::decode, NONE);
  }

  void addTo(Encoder answer) {
    if (!imsis.isEmpty()) {
      answer.putAdded(FIELD, Encoder.bytesOf(this));
    }
  }
}
