package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Level;
import io.kestrel.codec.MalformedException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A node's answer to a {@link Request}. */
public sealed interface Answer extends Encodable {
  Answer DONE = new Done();

  record Refused(Refusal reason) implements Answer {

    @Override
    public void encode(Encoder out) {
      out.putByte(1).putEnum(reason);
    }
  }

  /** The answers of the IMS's applications. */
  sealed interface Ims extends Answer permits ImsAnswer, ShAnswer {
    ImsAnswer.Outcome outcome();
  }

  /** The answers that name a serving node, or are for one. */
  sealed interface OfNodes extends Answer permits ServingAnswer {}

  /** The answer of the change feed. */
  sealed interface OfFeed extends Answer permits Feed.Changes {}

  record Done() implements Answer {

    @Override
    public void encode(Encoder out) {
      out.putByte(2);
    }
  }

  /**
   * In the order of issue, each as {@code io.kestrel.aka.Vector} lays it out: those for E-UTRAN,
   * then those for UTRAN. It is a view of bytes that last only as long as the call that it is given
   * to.
   *
   * @param site the one that issued them, which need not be the one that was asked
   */
  record Vectors(
      byte[] bytes, int start, int eutranBytes, int utranBytes, int site, int ind, long firstSeq)
      implements Answer {
    /** The IND for a card that is far behind. It is outside every site's slice, and all use it. */
    public static final int SPARE_IND = 30;

    @Override
    public void encode(Encoder out) {
      int at = VectorsReply.put(out, site, ind, firstSeq, eutranBytes, utranBytes);
      System.arraycopy(bytes, start, out.array(), at, eutranBytes + utranBytes);
    }
  }

  /**
   * The cluster's tokens.
   *
   * @param stalenessNanos how long before the call the list is known to have been current
   */
  record Tokens(TokenList list, long stalenessNanos) implements Answer {
    @Override
    public void encode(Encoder out) {
      out.putByte(86).put(list).putLong(stalenessNanos);
    }
  }

  record Registered(Subscription subscription) implements Answer {

    @Override
    public void encode(Encoder out) {
      out.putByte(RegisteredReply.TAG).put(subscription);
    }
  }

  /**
   * Where a text goes.
   *
   * @param absence the stored {@link Absence}, which only a text with priority passes
   * @param mwdStatus the bits of {@link MwdStatus}
   */
  record SmsRoute(
      long imsi, long msisdn, ServingNode mme, int absence, int mwdStatus, int mpsPriority)
      implements Answer {
    public SmsRoute(long imsi, long msisdn, ServingNode mme, int absence, int mwdStatus) {
      this(imsi, msisdn, mme, absence, mwdStatus, 0);
    }

    @Override
    public void encode(Encoder out) {
      RouteReply.put(out, imsi, msisdn, mme, absence, mwdStatus, mpsPriority);
    }
  }

  /** The subscriber cannot take a text now, for an {@link Absence}. */
  record Absent(long imsi, long msisdn, int absence, int mwdStatus, int mpsPriority)
      implements Answer {
    private static final int MSISDN = 1;
    private static final int MPS_PRIORITY = 2;

    public Absent(long imsi, long msisdn, int absence, int mwdStatus) {
      this(imsi, msisdn, absence, mwdStatus, 0);
    }

    public boolean centreStored() {
      return (mwdStatus & MwdStatus.SC_ADDRESS_NOT_INCLUDED) == 0;
    }

    private static Absent decode(Decoder in) {
      long imsi = in.getLong();
      int absence = in.getByte();
      int mwdStatus = in.getByte();
      int mpsPriority = (int) in.getAdded(MPS_PRIORITY, 0);
      return new Absent(imsi, in.getAdded(MSISDN, Digits.NONE), absence, mwdStatus, mpsPriority);
    }

    @Override
    public void encode(Encoder out) {
      out.putByte(6).putLong(imsi).putByte(absence).putByte(mwdStatus);
      out.putAdded(MSISDN, msisdn, Digits.NONE).putAdded(MPS_PRIORITY, mpsPriority, 0);
    }
  }

  /**
   * An RDR has taken effect, and its centre is to learn more than that. It came with level 7.
   *
   * @param msisdn the number that alerts will name, unless the RDR had it
   * @param otherMme the serving MME, if the RDR is about a former one
   */
  record Reported(long msisdn, @Nullable ServingNode otherMme) implements Answer {
    private static Reported decode(Decoder in) {
      return new Reported(in.getLong(), in.getBoolean() ? ServingNode.decode(in) : null);
    }

    @Override
    public void encode(Encoder out) {
      out.putByte(31).putLong(msisdn).putBoolean(otherMme != null);
      if (otherMme != null) {
        out.put(otherMme);
      }
    }
  }

  /**
   * A directory entry. A number that was never claimed has IMSI NONE and version 0.
   *
   * @param address what it stands for, if that is no number. Only the asking agent knows that.
   */
  record Claim(long imsi, int version, @Nullable StaticAddress address) implements Answer {
    public Claim(long imsi, int version) {
      this(imsi, version, null);
    }

    @Override
    public void encode(Encoder out) {
      ClaimReply.put(out, imsi, version);
    }
  }

  record Found(SubscriberState state) implements Answer {

    @Override
    public void encode(Encoder out) {
      out.putByte(8).put(state);
    }
  }

  /**
   * What a search has found.
   *
   * @param nextRow -1 at the partition's end
   */
  record Matches(int count, List<SubscriberState> subscribers, int nextRow, Withheld withheld)
      implements Answer {
    @Override
    public void encode(Encoder out) {
      out.putByte(100).putInt(count).putAll(subscribers, out::putSized).putInt(nextRow);
      withheld.addTo(out);
    }
  }

  /**
   * No such subscriber. A deleted or disowned one still has a version.
   *
   * @param seq the bound of a deleted one, from level 8 on, or 0
   */
  record Missing(int version, long seq) implements Answer {
    private static final int SEQ = 1;

    public Missing(int version) {
      this(version, 0);
    }

    @Override
    public void encode(Encoder out) {
      out.putByte(9).putInt(version).putAdded(SEQ, seq, 0);
    }
  }

  record Stored(int version, boolean created) implements Answer {

    @Override
    public void encode(Encoder out) {
      out.putByte(10).putInt(version).putBoolean(created);
    }
  }

  /**
   * Some of a partition's items, in order, and those of them that are in use, or that nothing may
   * name.
   *
   * @param more whether the selection goes on behind the last
   * @param digest of all that the partition has, or {@link #NO_DIGEST}
   * @param freeBytes the room that is left
   */
  record Items(
      List<Item> items,
      List<Item.Ref> inUse,
      List<Item.Ref> closed,
      boolean more,
      long digest,
      int freeBytes)
      implements Answer {
    /** From release 0.7.0, whose answer has every item. */
    public static final long NO_DIGEST = 0;

    private static final int MORE = 1;
    private static final int DIGEST = 2;
    private static final int FREE_BYTES = 3;

    /** As release 0.7.0 answers. */
    public Items(List<? extends Item> all, List<Item.Ref> inUse, List<Item.Ref> closed) {
      this(
          List.copyOf(all),
          inUse,
          closed,
          false,
          NO_DIGEST,
          Item.room(Level.V6) - all.stream().mapToInt(Item::bytes).sum());
    }

    public Items(List<? extends Item> all) {
      this(all, List.of(), List.of());
    }

    private static Items decode(Decoder in) {
      List<Item> items = in.getAll(Item::decode);
      List<Item.Ref> inUse = in.getAll(Item.Ref::decode);
      List<Item.Ref> closed = in.getAll(Item.Ref::decode);
      long digest = in.getAdded(DIGEST, NO_DIGEST);
      return digest == NO_DIGEST
          ? new Items(items, inUse, closed)
          : new Items(
              items,
              inUse,
              closed,
              in.getAdded(MORE, 0) == 1,
              digest,
              (int) in.getAdded(FREE_BYTES, 0));
    }

    @Override
    public void encode(Encoder out) {
      out.putByte(11).putAll(items, out::put).putAll(inUse, out::put).putAll(closed, out::put);
      if (digest != NO_DIGEST) {
        out.putAdded(MORE, more ? 1 : 0, 0)
            .putAdded(DIGEST, digest, NO_DIGEST)
            .putAdded(FREE_BYTES, freeBytes, 0);
      }
    }
  }

  /**
   * Part of a partition.
   *
   * @param subscribers one that is set aside is there as it was before
   * @param deleted tombstones, for their SEQ
   * @param nextRow -1 at the end
   */
  record Page(
      List<SubscriberState> subscribers,
      List<Subscriber> deleted,
      List<Uncancelled> uncancelled,
      int nextRow,
      Withheld withheld)
      implements Answer {
    public Page(
        List<SubscriberState> subscribers,
        List<Subscriber> deleted,
        List<Uncancelled> uncancelled,
        int nextRow) {
      this(subscribers, deleted, uncancelled, nextRow, Withheld.NONE);
    }

    public Page(List<SubscriberState> subscribers, List<Subscriber> deleted, int nextRow) {
      this(subscribers, deleted, List.of(), nextRow);
    }

    /** The subscribers that are not withheld. */
    public List<SubscriberState> current() {
      return subscribers.stream().filter(one -> !withheld.has(one)).toList();
    }

    @Override
    public void encode(Encoder out) {
      out.putByte(12)
          .putAll(subscribers, out::putSized)
          .putAll(deleted, out::put)
          .putAll(uncancelled, out::put)
          .putInt(nextRow);
      withheld.addTo(out);
    }
  }

  /**
   * A shard, and the other shards that it hears.
   *
   * @param running its own process, and each that it has a link with; none from release 0.7.0
   */
  record Status(
      List<ReplicaStatus> replicas,
      List<Counter> counters,
      List<Endpoint> reachable,
      Level level,
      List<Running> running)
      implements Answer {
    private static final int LEVEL = 1;
    private static final int RUNNING = 2;

    public Status(List<ReplicaStatus> replicas, List<Counter> counters, List<Endpoint> reachable) {
      this(replicas, counters, reachable, Level.LATEST, List.of());
    }

    @Override
    public void encode(Encoder out) {
      out.putByte(13)
          .putAll(replicas, out::putSized)
          .putAll(counters, out::put)
          .putAll(reachable, out::put)
          .putAdded(LEVEL, level.number(), Level.V6.number());
      if (!running.isEmpty()) {
        out.putAdded(RUNNING, Encoder.bytesOf(list -> list.putAll(running, list::put)));
      }
    }
  }

  /**
   * What a SUCI conceals.
   *
   * @param msin in BCD, or empty if the SUCI was not made for the key
   */
  record Revealed(boolean keyKnown, byte[] msin) implements Answer {
    @Override
    public void encode(Encoder out) {
      out.putByte(240).putBoolean(keyKnown).putBytes(msin);
    }
  }

  record Forgotten(int notices) implements Answer {

    @Override
    public void encode(Encoder out) {
      out.putByte(14).putInt(notices);
    }
  }

  /**
   * What the old SIM of a swap hands over.
   *
   * @param sim its record, without its keys and with its Sh data
   * @param lineage the steps by which the service came to it
   */
  record Given(Subscriber sim, int version, List<SwapStep> lineage) implements Answer {
    static Given decode(Decoder in) {
      return new Given(Subscriber.decode(in), in.getInt(), in.getAll(SwapStep::decode));
    }

    void putFields(Encoder out) {
      out.put(sim).putInt(version).putAll(lineage, out::put);
    }

    @Override
    public void encode(Encoder out) {
      putFields(out.putByte(185));
    }
  }

  record SwapSteps(List<SwapStep> steps) implements Answer {
    @Override
    public void encode(Encoder out) {
      out.putByte(184).putAll(steps, out::put);
    }
  }

  /**
   * A page of the steps that a partition keeps with its SIMs.
   *
   * @param next the place at which the next page begins, or -1
   * @param keeps false for a copy from before level 10, which may have missed earlier swaps
   */
  record KeptSteps(List<SwapStep> steps, int next, boolean keeps) implements Answer {
    @Override
    public void encode(Encoder out) {
      out.putByte(186).putAll(steps, out::put).putInt(next).putBoolean(keeps);
    }
  }

  /** The last entry that came before a write. See {@link Provision.DateWrite}. */
  record Dated(long index) implements Answer {
    @Override
    public void encode(Encoder out) {
      out.putByte(80).putLong(index);
    }
  }

  record Mmes(List<Host> hosts) implements Answer {
    @Override
    public void encode(Encoder out) {
      out.putByte(30).putAll(hosts, out::put);
    }
  }

  /** The cancels that are owed, by MME, and the number of those that are too many to list. */
  record Cancels(List<Uncancelled> owed, int unlisted) implements Answer {
    @Override
    public void encode(Encoder out) {
      out.putByte(55).putAll(owed, out::put).putInt(unlisted);
    }
  }

  /** It also names the ledgers in which the cluster's backups are entered. */
  record Surcharged(Surcharge surcharge, long stalenessNanos, List<Integer> ledgers)
      implements Answer {
    /** The staleness of a copy that has not been current since its process started. */
    public static final long NEVER_CURRENT = Long.MAX_VALUE;

    private static final int STALENESS = 1;
    private static final int LEDGERS = 2;

    public Surcharged(Surcharge surcharge) {
      this(surcharge, 0, List.of());
    }

    static Surcharged decode(Decoder in) {
      return new Surcharged(
          Surcharge.decode(in),
          in.getAdded(STALENESS, 0),
          in.getAdded(LEDGERS, all -> all.getAll(Decoder::getInt), List.of()));
    }

    @Override
    public void encode(Encoder out) {
      out.putByte(60).put(surcharge).putAdded(STALENESS, stalenessNanos, 0);
      if (!ledgers.isEmpty()) {
        out.putAdded(LEDGERS, Encoder.bytesOf(all -> all.putAll(ledgers, all::putInt)));
      }
    }
  }

  static Answer decode(Decoder in) {
    int tag = in.getByte();
    return switch (tag) {
      case 1 -> new Refused(in.getEnum(Refusal.values()));
      case 2 -> new Done();
      case VectorsReply.TAG -> new VectorsReply().read(in).toAnswer(in);
      case RegisteredReply.TAG -> new Registered(Subscription.decode(in));
      case RouteReply.TAG -> new RouteReply().read(in).toAnswer();
      case 6 -> Absent.decode(in);
      case ClaimReply.TAG -> new ClaimReply().read(in).toAnswer();
      case 8 -> new Found(SubscriberState.decode(in));
      case 184 -> new SwapSteps(in.getAll(SwapStep::decode));
      case 186 -> new KeptSteps(in.getAll(SwapStep::decode), in.getInt(), in.getBoolean());
      case 185 -> Given.decode(in);
      case 80 -> new Dated(in.getLong());
      case Feed.Changes.TAG -> Feed.Changes.decode(in);
      case 100 ->
          new Matches(
              in.getInt(),
              in.getAll(each -> SubscriberState.decode(each.getSized())),
              in.getInt(),
              Withheld.addedTo(in));
      case 9 -> new Missing(in.getInt(), in.getAdded(Missing.SEQ, 0));
      case 10 -> new Stored(in.getInt(), in.getBoolean());
      case 11 -> Items.decode(in);
      case 12 ->
          new Page(
              in.getAll(each -> SubscriberState.decode(each.getSized())),
              in.getAll(Subscriber::decode),
              in.getAll(Uncancelled::decode),
              in.getInt(),
              Withheld.addedTo(in));
      case 13 ->
          new Status(
              in.getAll(each -> ReplicaStatus.decode(each.getSized())),
              in.getAll(Counter::decode),
              in.getAll(Endpoint::decode),
              Level.of((int) in.getAdded(Status.LEVEL, Level.V6.number())),
              in.getAdded(Status.RUNNING, list -> list.getAll(Running::decode), List.of()));
      case 86 -> new Tokens(TokenList.decode(in), in.getLong());
      case 240 -> new Revealed(in.getBoolean(), in.getBytes());
      case 14 -> new Forgotten(in.getInt());
      case 30 -> new Mmes(in.getAll(Host::decode));
      case 55 -> new Cancels(in.getAll(Uncancelled::decode), in.getInt());
      case 31 -> Reported.decode(in);
      case ServingAnswer.Located.TAG -> ServingAnswer.Located.decode(in);
      case ServingAnswer.ViaGateway.TAG -> ServingAnswer.ViaGateway.decode(in);
      case ServingAnswer.AaaProfile.TAG -> new ServingAnswer.AaaProfile(Subscription.decode(in));
      case ServingAnswer.NodeStored.TAG -> new ServingAnswer.NodeStored(in.getBoolean());
      case ServingAnswer.UdmData.TAG -> ServingAnswer.UdmData.decode(in);
      case ServingAnswer.ViaSmsf.TAG -> ServingAnswer.ViaSmsf.decode(in);
      case ImsAnswer.TAG -> ImsAnswer.decodeFields(in);
      case ShAnswer.TAG -> ShAnswer.decodeFields(in);
      case 60 -> Surcharged.decode(in);
      default -> throw MalformedException.unknown("Answer", tag);
    };
  }
}
