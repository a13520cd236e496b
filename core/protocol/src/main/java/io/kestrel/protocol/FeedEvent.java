package io.kestrel.protocol;

import java.util.List;

/** One change that the feed reports. {@link FeedRecord} has its bytes. */
public sealed interface FeedEvent {
  /** New kinds go last. */
  enum Kind {
    ADDED,
    CHANGED,
    /** Changed, and the keys too. */
    REKEYED,
    DELETED,
    REGISTERED,
    /** Registered, with another device than the last. */
    NEW_DEVICE,
    PURGED,
    /** No MME is registered any more. */
    ENDED,
    ITEM_STORED,
    ITEM_DELETED,
    CATALOGUE,
    ROW,
    LOCATION
  }

  /**
   * An event in its place.
   *
   * @param index its entry; a state holds every entry up to this one
   * @param nanos when the replica applied the entry or read the state, by the replica's clock
   * @param state whether it is a state, which stands for any number of events
   */
  record Dated(long index, long nanos, boolean state, FeedEvent event) {}

  /** The subscriber has neither keys nor a SEQ. */
  record Stored(Kind kind, Subscriber subscriber) implements FeedEvent {}

  record Deleted(long imsi) implements FeedEvent {}

  /**
   * A registration as a change has left it. {@link Activity} explains the device and the visit.
   *
   * @param mme empty if there is none
   */
  record Registration(Kind kind, long imsi, String mme, long device, long formerDevice, long visit)
      implements FeedEvent {}

  record ItemStored(Item item) implements FeedEvent {}

  record ItemDeleted(Item.Ref item) implements FeedEvent {}

  /** The catalogue has changed, and the reader must read the whole of it. */
  record Catalogue() implements FeedEvent {}

  /** What a {@link Provision.Scan} with keys gives of one row. */
  record Row(long imsi, Answer.Page page) implements FeedEvent {}

  /** A registration in full. It has one MME or none. */
  record Location(long imsi, List<ServingNode> mme, boolean purged, long device, long visit)
      implements FeedEvent {}
}
