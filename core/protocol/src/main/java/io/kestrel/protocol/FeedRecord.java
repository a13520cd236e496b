package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.MalformedException;
import io.kestrel.protocol.FeedEvent.Kind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of a {@link FeedEvent}. A replica writes, keeps and sends them without making the
 * event.
 *
 * <pre>
 * index:8 | nanos:8 | state:1 | kind:1 | IMSI:8 | a body that depends on the kind
 * </pre>
 */
public final class FeedRecord {
  private static final Kind[] KINDS = Kind.values();

  private final Decoder records;
  private final Decoder head = new Decoder();
  private int start;
  private long index;
  private Kind kind = Kind.ROW;
  private long imsi;

  /** Stands on the first of some records, each of which is behind its length. */
  public FeedRecord(byte[] bytes) {
    records = new Decoder(bytes);
    advance();
  }

  public void advance() {
    start = records.position();
    if (records.remaining() == 0) {
      index = Long.MAX_VALUE;
      return;
    }
    index = records.getSized(head).getLong();
    head.skip(Long.BYTES + 1);
    kind = head.getEnum(KINDS);
    imsi = head.getLong();
  }

  public boolean exists() {
    return index != Long.MAX_VALUE;
  }

  /** Above every entry once no record is left. */
  public long index() {
    return index;
  }

  public Kind kind() {
    return kind;
  }

  public long imsi() {
    return imsi;
  }

  /** With its length. */
  public void copyTo(Encoder out) {
    out.putRaw(records.array(), start, records.position() - start);
  }

  public static Encoder putHead(
      Encoder out, long index, long nanos, boolean state, Kind kind, long imsi) {
    return out.putLong(index).putLong(nanos).putBoolean(state).putEnum(kind).putLong(imsi);
  }

  /** The body of a {@link FeedEvent.Registration}. */
  public static void putRegistration(
      Encoder out, @Nullable ServingNode mme, long device, long formerDevice, long visit) {
    if (mme == null) {
      out.putString("");
    } else {
      out.putBytes(mme.host().nameOctets());
    }
    out.putLong(device).putLong(formerDevice).putLong(visit);
  }

  /** The body of a {@link FeedEvent.Location}. */
  public static void putLocation(
      Encoder out, @Nullable ServingNode mme, boolean purged, long device, long visit) {
    out.putAll(mme == null ? List.<ServingNode>of() : List.of(mme), out::put);
    out.putBoolean(purged).putLong(device).putLong(visit);
  }

  FeedEvent.Dated decode() {
    Decoder in = new Decoder(records.array(), start, records.position() - start).getSized(head);
    return new FeedEvent.Dated(
        in.getLong(), in.getLong(), in.getBoolean(), body(in.getEnum(KINDS), in.getLong(), in));
  }

  private static FeedEvent body(Kind kind, long imsi, Decoder in) {
    return switch (kind) {
      case ADDED, CHANGED, REKEYED -> new FeedEvent.Stored(kind, Subscriber.decode(in));
      case DELETED -> new FeedEvent.Deleted(imsi);
      case REGISTERED, NEW_DEVICE, PURGED, ENDED ->
          new FeedEvent.Registration(
              kind, imsi, in.getString(), in.getLong(), in.getLong(), in.getLong());
      case ITEM_STORED -> new FeedEvent.ItemStored(Item.decode(in));
      case ITEM_DELETED -> new FeedEvent.ItemDeleted(Item.Ref.decode(in));
      case CATALOGUE -> new FeedEvent.Catalogue();
      case ROW -> {
        if (!(Answer.decode(in) instanceof Answer.Page page)) {
          throw new MalformedException("a row of the feed is no page");
        }
        yield new FeedEvent.Row(imsi, page);
      }
      case LOCATION ->
          new FeedEvent.Location(
              imsi, in.getAll(ServingNode::decode), in.getBoolean(), in.getLong(), in.getLong());
    };
  }
}
