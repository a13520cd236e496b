package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The requests that read and write subscribers, their numbers and the catalogue. */
public sealed interface Provision extends Request {
  /**
   * Before level 7, versions went on after a restore or a waiver from a further multiple of this.
   */
  int VERSIONS_OF_A_LIFE = 100_000;

  /** A write of one subscriber, which yields to those that arrived later. */
  sealed interface Dated extends Provision, Keyed, EpsChange permits Put, Delete, Swap {
    WriteDate date();

    Dated dated(WriteDate next);
  }

  /**
   * Claims a number if it is free, is already this subscriber's, or its claim has the given
   * version. Answered with the {@link Answer.Claim} that then stands. Each success raises its
   * version.
   */
  record ClaimNumber(long msisdn, long imsi, int takeOverVersion, Turn turn)
      implements Provision, Keyed, CommonChange {
    private static final int TURN = 1;
    private static final int STAMP = 2;

    public ClaimNumber(long msisdn, long imsi, int takeOverVersion) {
      this(msisdn, imsi, takeOverVersion, Turn.NONE);
    }

    @Override
    public long key() {
      return msisdn;
    }

    @Override
    public Operation operation() {
      return Operation.CLAIM_NUMBER;
    }

    static ClaimNumber decode(Decoder in) {
      return new ClaimNumber(
          in.getLong(),
          in.getLong(),
          in.getInt(),
          Turn.unpack(in.getAdded(TURN, 0), in.getAdded(STAMP, ClusterClock.NONE)));
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).putLong(msisdn).putLong(imsi).putInt(takeOverVersion);
      out.putAdded(TURN, turn.pack(), 0).putAdded(STAMP, turn.stamp(), ClusterClock.NONE);
    }
  }

  /**
   * Raises a record's version to show that it lacks the number. Answered with {@link Answer.Done},
   * or refused as a conflict if it has the number.
   */
  record Disown(long imsi, long msisdn) implements Provision, Keyed, EpsChange {
    @Override
    public long key() {
      return imsi;
    }

    @Override
    public Operation operation() {
      return Operation.DISOWN;
    }

    static Disown decode(Decoder in) {
      return new Disown(in.getLong(), in.getLong());
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).putLong(imsi).putLong(msisdn);
    }
  }

  /**
   * Answered with {@link Answer.Found}, which has the keys, or {@link Answer.Missing}.
   *
   * @param withNotices whether it has {@code noticesOwed}, which may name every MME
   */
  record Get(long imsi, boolean fresh, boolean withNotices) implements Provision, Keyed {
    public Get(long imsi, boolean fresh) {
      this(imsi, fresh, true);
    }

    /** Thousands of these are under way at once. */
    public static Get beforeWrite(long imsi) {
      return new Get(imsi, true, false);
    }

    @Override
    public long key() {
      return imsi;
    }

    @Override
    public Operation operation() {
      return fresh ? Operation.GET : Operation.GET_LOCALLY;
    }

    static Get decode(Decoder in) {
      return new Get(in.getLong(), in.getBoolean(), in.getBoolean());
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).putLong(imsi).putBoolean(fresh).putBoolean(withNotices);
    }
  }

  /**
   * Writes a record whose version is as expected; 0 is that of an IMSI never seen. The number must
   * have been claimed since that version was read. Answered with {@link Answer.Stored}.
   *
   * @param routedAway whether a route gives the IMSI to another HSS, which serves its phone
   * @param otherVersion that of the {@link SwapStep} which it is, or 0
   */
  record Put(
      Subscriber subscriber,
      int expectedVersion,
      boolean routedAway,
      WriteDate date,
      int otherVersion,
      KeptFields kept)
      implements Dated {
    // The date has the lower fields.
    private static final int OTHER_VERSION = 6;
    private static final int KEPT = 7;

    public Put(
        Subscriber subscriber,
        int expectedVersion,
        boolean routedAway,
        WriteDate date,
        int otherVersion) {
      this(subscriber, expectedVersion, routedAway, date, otherVersion, KeptFields.NONE);
    }

    public Put(Subscriber subscriber, int expectedVersion, boolean routedAway, WriteDate date) {
      this(subscriber, expectedVersion, routedAway, date, 0);
    }

    public Put(Subscriber subscriber, int expectedVersion, boolean routedAway) {
      this(subscriber, expectedVersion, routedAway, WriteDate.PROMPT);
    }

    public Put(Subscriber subscriber, int expectedVersion) {
      this(subscriber, expectedVersion, false);
    }

    @Override
    public Put dated(WriteDate next) {
      return new Put(subscriber, expectedVersion, routedAway, next, otherVersion, kept);
    }

    public Put keeping(KeptFields fields) {
      return new Put(subscriber, expectedVersion, routedAway, date, otherVersion, fields);
    }

    @Override
    public long key() {
      return subscriber.imsi();
    }

    @Override
    public Operation operation() {
      return Operation.PUT;
    }

    @Override
    public Level level() {
      return subscriber.level();
    }

    static Put decode(Decoder in) {
      return new Put(
          Subscriber.decode(in),
          in.getInt(),
          in.getBoolean(),
          WriteDate.getAdded(in),
          (int) in.getAdded(OTHER_VERSION, 0),
          in.getAdded(KEPT, KeptFields::decode, KeptFields.NONE));
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).put(subscriber).putInt(expectedVersion).putBoolean(routedAway);
      date.putAdded(out);
      out.putAdded(OTHER_VERSION, otherVersion, 0);
      if (!kept.equals(KeptFields.NONE)) {
        out.putAdded(KEPT, Encoder.bytesOf(kept));
      }
    }
  }

  /**
   * One step of a swap.
   *
   * @param given for TAKE, the old SIM's answer
   * @param takenVersion for RETIRE, the new SIM's
   */
  record Swap(
      SwapIntent intent,
      SwapIntent.Step step,
      boolean routedAway,
      Answer.@Nullable Given given,
      int takenVersion,
      WriteDate date)
      implements Dated {
    @Override
    public Swap dated(WriteDate next) {
      return new Swap(intent, step, routedAway, given, takenVersion, next);
    }

    @Override
    public long key() {
      return intent.imsiOf(step);
    }

    @Override
    public Operation operation() {
      return Operation.SWAP;
    }

    @Override
    public Level level() {
      return Level.V9;
    }

    public static Swap decode(Decoder in) {
      return new Swap(
          SwapIntent.decode(in),
          in.getEnum(SwapIntent.Step.values()),
          in.getBoolean(),
          in.getBoolean() ? Answer.Given.decode(in) : null,
          in.getInt(),
          new WriteDate(
              in.getLong(), in.getInt(), in.getLong(), Turn.unpack(in.getLong(), in.getLong())));
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).put(intent).putEnum(step).putBoolean(routedAway);
      out.putBoolean(given != null);
      if (given != null) {
        given.putFields(out);
      }
      out.putInt(takenVersion).putLong(date.index()).putInt(date.writer()).putLong(date.basis());
      out.putLong(date.turn().pack()).putLong(date.turn().stamp());
    }
  }

  /** Answered with {@link Answer.SwapSteps}, from the replica's own copy. It needs level 8. */
  record GetSwapSteps(int partition) implements Provision, Partitioned {
    @Override
    public Operation operation() {
      return Operation.GET_SWAP_STEPS;
    }

    static GetSwapSteps decode(Decoder in) {
      return new GetSwapSteps(in.getShort());
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).putShort(partition);
    }
  }

  /** Answered with {@link Answer.KeptSteps}, from the replica's own copy. It needs level 10. */
  record GetKeptSteps(int partition, int from) implements Provision, Partitioned {
    @Override
    public Operation operation() {
      return Operation.GET_KEPT_STEPS;
    }

    static GetKeptSteps decode(Decoder in) {
      return new GetKeptSteps(in.getShort(), in.getInt());
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).putShort(partition).putInt(from);
    }
  }

  /**
   * Answered with {@link Answer.Done}. If it finds nobody, it still raises the version.
   *
   * @param usedSeq for a backup's tombstone, its highest SEQ. If that finds nobody, it is done too,
   *     and cancels at no MME.
   */
  record Delete(long imsi, int expectedVersion, long usedSeq, boolean routedAway, WriteDate date)
      implements Dated {
    public static final long NO_SEQ = -1;

    public Delete(long imsi, int expectedVersion, long usedSeq, boolean routedAway) {
      this(imsi, expectedVersion, usedSeq, routedAway, WriteDate.PROMPT);
    }

    public Delete(long imsi, int expectedVersion, long usedSeq) {
      this(imsi, expectedVersion, usedSeq, false);
    }

    public Delete(long imsi, int expectedVersion) {
      this(imsi, expectedVersion, NO_SEQ);
    }

    @Override
    public Delete dated(WriteDate next) {
      return new Delete(imsi, expectedVersion, usedSeq, routedAway, next);
    }

    @Override
    public long key() {
      return imsi;
    }

    @Override
    public Operation operation() {
      return Operation.DELETE;
    }

    static Delete decode(Decoder in) {
      return new Delete(
          in.getLong(), in.getInt(), in.getLong(), in.getBoolean(), WriteDate.getAdded(in));
    }

    @Override
    public void encode(Encoder out) {
      operation()
          .begin(out)
          .putLong(imsi)
          .putInt(expectedVersion)
          .putLong(usedSeq)
          .putBoolean(routedAway);
      date.putAdded(out);
    }
  }

  /**
   * Finds the index for the {@link WriteDate} of a write that reached its agent so long before this
   * call. Answered with {@link Answer.Dated}. It needs level 7.
   *
   * @param claim from level 8 on, a key of this partition's claims, or none. The call is refused as
   *     a straggler if a request that arrived later may have claimed it.
   * @param stamp as in a {@link Turn}
   */
  record DateWrite(int partition, long ageNanos, long claim, long stamp)
      implements Provision, Partitioned {
    private static final int CLAIM = 1;
    private static final int STAMP = 2;

    @Override
    public Operation operation() {
      return Operation.DATE_WRITE;
    }

    static DateWrite decode(Decoder in) {
      return new DateWrite(
          in.getShort(),
          in.getLong(),
          in.getAdded(CLAIM, Digits.NONE),
          in.getAdded(STAMP, ClusterClock.NONE));
    }

    @Override
    public void encode(Encoder out) {
      operation()
          .begin(out)
          .putShort(partition)
          .putLong(ageNanos)
          .putAdded(CLAIM, claim, Digits.NONE)
          .putAdded(STAMP, stamp, ClusterClock.NONE);
    }
  }

  /**
   * Tells one replica that a write has reached its agent, so that later ones wait for it. Without
   * {@link Turn#PERSISTS}, they need not. The answer is a conflict while an earlier one stands.
   * With the key {@link #SWAP_BREAK}, it asks for a break in swaps, or whether there is one. It
   * needs level 8.
   *
   * @param ofClaim only release 0.8.1 reads it
   */
  record Announce(long key, boolean ofClaim, Turn turn) implements Provision, Keyed {
    public static final long SWAP_BREAK = Digits.keyOf("a break in swaps");

    @Override
    public Operation operation() {
      return Operation.ANNOUNCE_WRITE;
    }

    static Announce decode(Decoder in) {
      return new Announce(in.getLong(), in.getBoolean(), Turn.unpack(in.getLong(), in.getLong()));
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).putLong(key).putBoolean(ofClaim);
      out.putLong(turn.pack()).putLong(turn.stamp());
    }
  }

  /**
   * Stores items in order, up to the first that is refused: as a conflict if there is no room, or
   * as an unknown profile if it names an item that is missing or closed. Answered with {@link
   * Answer.Done}. Attached subscribers are then told, at a measured pace.
   */
  record PutProfile(int partition, List<Item> items) implements Provision, Partitioned, EpsChange {
    private static final int OTHERS = 1;

    public PutProfile(int partition, Item item) {
      this(partition, List.of(item));
    }

    @Override
    public Level level() {
      return items.size() == 1 ? items.getFirst().level() : Level.V7;
    }

    @Override
    public Operation operation() {
      return Operation.PUT_ITEMS;
    }

    static PutProfile decode(Decoder in) {
      int partition = in.getShort();
      List<Item> items = new ArrayList<>(List.of(Item.decode(in)));
      items.addAll(in.getAdded(OTHERS, others -> others.getAll(Item::decode), List.of()));
      return new PutProfile(partition, items);
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).putShort(partition).put(items.getFirst());
      if (items.size() > 1) {
        out.putAdded(
            OTHERS,
            Encoder.bytesOf(list -> list.putAll(items.subList(1, items.size()), list::put)));
      }
    }
  }

  /**
   * Answered with {@link Answer.Done}, or refused as a conflict while a subscriber or a profile
   * names it.
   *
   * @param onlyCloses keeps the copy, but lets nothing name it until it is put again
   */
  record DeleteProfile(int partition, Item.Ref item, boolean onlyCloses)
      implements Provision, Partitioned, EpsChange {
    public DeleteProfile(int partition, String profile) {
      this(partition, profile, false);
    }

    public DeleteProfile(int partition, String profile, boolean onlyCloses) {
      this(partition, Item.Kind.PROFILE.named(profile), onlyCloses);
    }

    @Override
    public Operation operation() {
      return Operation.DELETE_ITEM;
    }

    static DeleteProfile decode(Decoder in) {
      return new DeleteProfile(in.getShort(), Item.Ref.decode(in), in.getBoolean());
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).putShort(partition).put(item).putBoolean(onlyCloses);
    }
  }

  /**
   * Answered with {@link Answer.Items}. Release 0.7.0 knows no selection, and gives all that it
   * has.
   */
  record GetItems(int partition, boolean fresh, Selection selection)
      implements Provision, Partitioned {
    private static final int FRESH = 1;
    private static final int SELECTION = 2;

    public GetItems(int partition) {
      this(partition, true, Selection.EVERYTHING.withUse());
    }

    @Override
    public Operation operation() {
      return fresh ? Operation.GET_ITEMS : Operation.GET_ITEMS_LOCALLY;
    }

    static GetItems decode(Decoder in) {
      return new GetItems(
          in.getShort(),
          in.getAdded(FRESH, 1) == 1,
          in.getAdded(SELECTION, Selection::decode, Selection.EVERYTHING.withUse()));
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).putShort(partition).putAdded(FRESH, fresh ? 1 : 0, 1);
      if (!selection.equals(Selection.EVERYTHING.withUse())) {
        out.putAdded(SELECTION, Encoder.bytesOf(selection));
      }
    }
  }

  /**
   * Reads up to 1,000 rows. A subscriber keeps one row for ever, the same at every site. Answered
   * with {@link Answer.Page}, which ends early at about {@link #FULL_BYTES} or less. Where it ends
   * can differ between sites, and between two readings.
   *
   * @param withKeys for a backup or an audit, whose rows go without their {@code noticesOwed}
   */
  record Scan(int partition, int fromRow, int rows, boolean fresh, boolean withKeys)
      implements Provision, Partitioned {
    public static final int MAX_ROWS = 1000;
    public static final int FULL_BYTES = 256 << 10;

    @Override
    public Operation operation() {
      return fresh ? Operation.SCAN : Operation.SCAN_LOCALLY;
    }

    static Scan decode(Decoder in) {
      return new Scan(in.getShort(), in.getInt(), in.getInt(), in.getBoolean(), in.getBoolean());
    }

    @Override
    public void encode(Encoder out) {
      operation()
          .begin(out)
          .putShort(partition)
          .putInt(fromRow)
          .putInt(rows)
          .putBoolean(fresh)
          .putBoolean(withKeys);
    }
  }

  /**
   * Looks through up to {@link #ROWS} rows, and ends at the match that fills its answer, which is
   * {@link Answer.Matches}. It needs level 7.
   *
   * @param most how many matches to describe; with 0, it only counts them
   */
  record Search(int partition, int fromRow, int most, boolean fresh, SubscriberFilter filter)
      implements Provision, Partitioned {
    public static final int ROWS = 8000;

    @Override
    public Operation operation() {
      return fresh ? Operation.SEARCH : Operation.SEARCH_LOCALLY;
    }

    static Search decode(Decoder in) {
      return new Search(
          in.getShort(), in.getInt(), in.getInt(), in.getBoolean(), SubscriberFilter.decode(in));
    }

    @Override
    public void encode(Encoder out) {
      operation()
          .begin(out)
          .putShort(partition)
          .putInt(fromRow)
          .putInt(most)
          .putBoolean(fresh)
          .put(filter);
    }
  }
}
