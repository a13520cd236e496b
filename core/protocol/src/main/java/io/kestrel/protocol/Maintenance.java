package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import java.util.List;

/** The requests with which an operator watches and steers the cluster. */
public sealed interface Maintenance extends Request {
  /** Moves ownership away from a site, or lets it return. Answered with {@link Answer.Done}. */
  record Drain(int partition, int site, boolean drained)
      implements Maintenance, Partitioned, CommonChange {
    @Override
    public Operation operation() {
      return Operation.DRAIN;
    }

    static Drain decode(Decoder in) {
      return new Drain(in.getShort(), in.getByte(), in.getBoolean());
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).putShort(partition).putByte(site).putBoolean(drained);
    }
  }

  /**
   * Has the shard that receives it give its partitions to the site's other nodes, or take them
   * back. Answered with {@link Answer.Done} at once. From level 7 on.
   */
  record DrainNode(boolean drained) implements Maintenance {
    @Override
    public Operation operation() {
      return Operation.DRAIN_NODE;
    }

    static DrainNode decode(Decoder in) {
      return new DrainNode(in.getBoolean());
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).putBoolean(drained);
    }
  }

  /**
   * Tells the shard that receives it what a continuous backup has on its disk. Answered with {@link
   * Answer.Done} at once. From level 7 on.
   *
   * @param indexes the last entry of each partition; none if no backup follows any more
   * @param ageNanos of the last state to which it can be restored
   * @param follower as in {@link Cover}, or 0 for one that the logs do not name
   */
  record BackedUp(List<Long> indexes, long ageNanos, int follower) implements Maintenance {
    private static final int FOLLOWER = 1;

    @Override
    public Operation operation() {
      return Operation.BACKED_UP;
    }

    static BackedUp decode(Decoder in) {
      return new BackedUp(
          in.getAll(Decoder::getVarLong), in.getLong(), (int) in.getAdded(FOLLOWER, 0));
    }

    @Override
    public void encode(Encoder out) {
      operation()
          .begin(out)
          .putAll(indexes, out::putVarLong)
          .putLong(ageNanos)
          .putAdded(FOLLOWER, follower, 0);
    }
  }

  /**
   * Logs how far a continuous backup has stored a partition. From level 8 on. Answered with {@link
   * Answer.Done}, or refused as a conflict if too many others follow.
   *
   * @param follower the id of its folder, which is positive
   */
  record Cover(int partition, int follower, FeedPosition stored)
      implements Maintenance, Partitioned, CommonChange {
    public static final int MAX_FOLLOWERS = 64;

    @Override
    public Operation operation() {
      return Operation.COVER;
    }

    @Override
    public Level level() {
      return Level.V8;
    }

    static Cover decode(Decoder in) {
      return new Cover(in.getShort(), in.getInt(), FeedPosition.decode(in));
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).putShort(partition).putInt(follower).put(stored);
    }
  }

  /** Undoes a follower's {@link Cover}, or with 0 everyone's. Answered with {@link Answer.Done}. */
  record EndCover(int partition, int follower) implements Maintenance, Partitioned, CommonChange {
    public boolean names(int other) {
      return follower == 0 || follower == other;
    }

    @Override
    public Operation operation() {
      return Operation.END_COVER;
    }

    @Override
    public Level level() {
      return Level.V8;
    }

    static EndCover decode(Decoder in) {
      return new EndCover(in.getShort(), in.getInt());
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).putShort(partition).putInt(follower);
    }
  }

  /**
   * Says whether backups of this cluster are entered in that ledger. Answered with {@link
   * Answer.Done}.
   */
  record NoteLedger(int partition, int ledger, boolean inUse)
      implements Maintenance, Partitioned, CommonChange {
    /** More need not be remembered, since every later restore must write into all of these. */
    public static final int MAX_LEDGERS = 64;

    @Override
    public Operation operation() {
      return Operation.NOTE_LEDGER;
    }

    @Override
    public Level level() {
      return Level.V9;
    }

    public static NoteLedger decode(Decoder in) {
      return new NoteLedger(in.getShort(), in.getInt(), in.getBoolean());
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).putShort(partition).putInt(ledger).putBoolean(inUse);
    }
  }

  /**
   * Has each attached phone judged anew, by these networks that count as home. Answered with {@link
   * Answer.Done}.
   *
   * @param plmns each as MCC and MNC, in {@link Digits}
   * @param anew whether to do so even if the partition has these already
   */
  record ChangeHome(int partition, List<Long> plmns, boolean anew)
      implements Maintenance, Partitioned, EpsChange {
    public ChangeHome(int partition, List<Long> plmns) {
      this(partition, plmns, true);
    }

    @Override
    public Operation operation() {
      return Operation.CHANGE_HOME;
    }

    @Override
    public Level level() {
      return Level.V8;
    }

    static ChangeHome decode(Decoder in) {
      return new ChangeHome(in.getShort(), in.getAll(Decoder::getLong), in.getBoolean());
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).putShort(partition).putAll(plmns, out::putLong).putBoolean(anew);
    }
  }

  /** Asks the shard that receives it. Answered with {@link Answer.Status}. */
  record GetStatus() implements Maintenance {
    @Override
    public Operation operation() {
      return Operation.GET_STATUS;
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out);
    }
  }

  /**
   * Drops every notice that is owed to a retired peer, and its places on waiting lists. Answered
   * with {@link Answer.Forgotten}.
   */
  record Forget(int partition, long hostKey) implements Maintenance, Partitioned, EpsChange {
    @Override
    public Operation operation() {
      return Operation.FORGET;
    }

    static Forget decode(Decoder in) {
      return new Forget(in.getShort(), in.getLong());
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).putShort(partition).putLong(hostKey);
    }
  }

  /**
   * Has the receiving shard's replicas suspend a site as soon as they may, if it is silent now.
   * Answered with {@link Answer.Done} at once; {@link ReplicaStatus#suspendedSites} shows the
   * outcome. From level 9 on.
   */
  record Suspend(int site) implements Maintenance {
    @Override
    public Operation operation() {
      return Operation.SUSPEND;
    }

    static Suspend decode(Decoder in) {
      return new Suspend(in.getByte());
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).putByte(site);
    }
  }

  /**
   * Has the receiving shard set aside the entry at which a partition has halted, where it would not
   * do so unasked. Answered with {@link Answer.Done} at once; {@link ReplicaStatus#faults} shows
   * the outcome. From level 9 on.
   */
  record SetAside(int partition, long index) implements Maintenance {
    @Override
    public Operation operation() {
      return Operation.SET_ASIDE;
    }

    static SetAside decode(Decoder in) {
      return new SetAside(in.getShort(), in.getLong());
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).putShort(partition).putLong(index);
    }
  }

  /**
   * Applies the entries that were kept with the one at this index, and serves their subscriber
   * again. Answered with {@link Answer.Done}, or {@link Refusal#NOTICE_IN_FLIGHT} while one has to
   * wait. From level 9 on.
   *
   * @param discards whether to drop them instead, but for any that hands out SEQs
   */
  record Resume(int partition, long index, boolean discards) implements Maintenance, Partitioned {
    @Override
    public Operation operation() {
      return Operation.RESUME;
    }

    static Resume decode(Decoder in) {
      return new Resume(in.getShort(), in.getLong(), in.getBoolean());
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).putShort(partition).putLong(index).putBoolean(discards);
    }
  }

  /**
   * Lets the receiving shard's replicas give up their own site's lost disk, or a silent site, if
   * they wait for that. For a silent one, nothing happens unless the third site gets the same order
   * within {@link Timings#callNanos}. Answered with {@link Answer.Done} at once; {@link
   * ReplicaStatus#waivedSites} shows the outcome.
   */
  record Waive(int site, long orderId) implements Maintenance {
    @Override
    public Operation operation() {
      return Operation.WAIVE;
    }

    static Waive decode(Decoder in) {
      return new Waive(in.getByte(), in.getLong());
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).putByte(site).putLong(orderId);
    }
  }

  /**
   * Ends a subscriber's registration. Answered with the {@link Answer.Mmes} that are being told.
   *
   * @param owedTo if any, it only renews a lost cluster's debt to these MMEs, also for a deleted
   *     IMSI, and the answer names no others
   */
  record Cancel(long imsi, List<Host> owedTo) implements Maintenance, Keyed, EpsChange {
    public Cancel(long imsi) {
      this(imsi, List.of());
    }

    @Override
    public long key() {
      return imsi;
    }

    @Override
    public Operation operation() {
      return Operation.CANCEL;
    }

    static Cancel decode(Decoder in) {
      return new Cancel(in.getLong(), in.getAll(Host::decode));
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).putLong(imsi).putAll(owedTo, out::put);
    }
  }

  /**
   * Renews a lost cluster's debt that is no cut-off, unless its peer has the subscriber now.
   * Answered with {@link Answer.Done}.
   */
  record Renew(long imsi, Debt debt) implements Maintenance, Keyed, EpsChange {
    @Override
    public long key() {
      return imsi;
    }

    @Override
    public Operation operation() {
      return Operation.RENEW;
    }

    @Override
    public Level level() {
      if (debt.cause().needsLevel10()) {
        return Level.V10;
      }
      return debt.cause().isOfServingNode() ? Level.V9 : Level.V8;
    }

    static Renew decode(Decoder in) {
      return new Renew(in.getLong(), Debt.decode(in));
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).putLong(imsi).put(debt);
    }
  }

  /**
   * Adds MMEs that may serve subscribers who have never registered here, as after a restore.
   * Answered with {@link Answer.Done}, or refused as a conflict if they are too many.
   *
   * @param ranges of those subscribers; none stands for all
   * @param routed what another HSS has now, and whose earlier cut-offs must therefore wait
   */
  record Suspect(int partition, List<Host> mmes, List<ImsiRange> ranges, List<ImsiRange> routed)
      implements Maintenance, Partitioned, EpsChange {
    public Suspect(int partition, List<Host> mmes, List<ImsiRange> ranges) {
      this(partition, mmes, ranges, List.of());
    }

    public Suspect(int partition, List<Host> mmes) {
      this(partition, mmes, List.of());
    }

    @Override
    public Operation operation() {
      return Operation.SUSPECT;
    }

    static Suspect decode(Decoder in) {
      return new Suspect(
          in.getShort(),
          in.getAll(Host::decode),
          in.getAll(ImsiRange::decode),
          in.getAll(ImsiRange::decode));
    }

    @Override
    public void encode(Encoder out) {
      operation()
          .begin(out)
          .putShort(partition)
          .putAll(mmes, out::put)
          .putAll(ranges, out::put)
          .putAll(routed, out::put);
    }
  }

  /**
   * Forgets where the subscribers are that lie in both lists, and what their MMEs are owed, since
   * another HSS has them now. Answered with {@link Answer.Done}.
   */
  record Release(int partition, List<ImsiRange> named, List<ImsiRange> routed)
      implements Maintenance, Partitioned, EpsChange {
    @Override
    public Operation operation() {
      return Operation.RELEASE;
    }

    static Release decode(Decoder in) {
      return new Release(in.getShort(), in.getAll(ImsiRange::decode), in.getAll(ImsiRange::decode));
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).putShort(partition).putAll(named, out::put).putAll(routed, out::put);
    }
  }

  /** Answered with the {@link Answer.Cancels} of these IMSIs. It needs level 7. */
  record GetCancels(int partition, List<ImsiRange> ranges) implements Maintenance, Partitioned {
    @Override
    public Operation operation() {
      return Operation.GET_CANCELS;
    }

    static GetCancels decode(Decoder in) {
      return new GetCancels(in.getShort(), in.getAll(ImsiRange::decode));
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).putShort(partition).putAll(ranges, out::put);
    }
  }

  /**
   * Adds names of the HSS that we replace. Answered with an {@link Answer.Mmes} that lists them
   * all.
   */
  record ShareHsses(List<Host> names) implements Maintenance, Partitioned, EpsChange {
    @Override
    public int partition() {
      return 0;
    }

    @Override
    public Operation operation() {
      return Operation.SHARE_HSSES;
    }

    static ShareHsses decode(Decoder in) {
      return new ShareHsses(in.getAll(Host::decode));
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).putAll(names, out::put);
    }
  }

  /**
   * Gives subscribers the MME that a lost cluster last knew for them, unless they have had one here
   * or have been cut off. Answered with {@link Answer.Done}.
   */
  record Locate(int partition, ServingNode mme, List<Long> imsis, int homePlmn)
      implements Maintenance, Partitioned, EpsChange {
    private static final int HOME_PLMN = 1;

    /** For roamers, whose MME names their network, and for phones whose network is unknown. */
    public Locate(int partition, ServingNode mme, List<Long> imsis) {
      this(partition, mme, imsis, ServingNode.NO_PLMN);
    }

    @Override
    public Operation operation() {
      return Operation.LOCATE;
    }

    @Override
    public Level level() {
      return Level.V7;
    }

    static Locate decode(Decoder in) {
      return new Locate(
          in.getShort(),
          ServingNode.decode(in),
          in.getAll(Decoder::getLong),
          (int) in.getAdded(HOME_PLMN, ServingNode.NO_PLMN));
    }

    @Override
    public void encode(Encoder out) {
      operation()
          .begin(out)
          .putShort(partition)
          .put(mme)
          .putAll(imsis, out::putLong)
          .putAdded(HOME_PLMN, homePlmn, ServingNode.NO_PLMN);
    }
  }

  /** Undoes every {@link Suspect}. Answered with {@link Answer.Done}. */
  record EndSuspicion(int partition) implements Maintenance, Partitioned, EpsChange {
    @Override
    public Operation operation() {
      return Operation.END_SUSPICION;
    }

    static EndSuspicion decode(Decoder in) {
      return new EndSuspicion(in.getShort());
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).putShort(partition);
    }
  }

  /** Answered with the {@link Answer.Mmes} that serve a subscriber, or may. */
  record GetMmes(int partition, boolean fresh) implements Maintenance, Partitioned {
    private static final int FRESH = 1;

    public GetMmes(int partition) {
      this(partition, true);
    }

    @Override
    public Operation operation() {
      return fresh ? Operation.GET_MMES : Operation.GET_MMES_LOCALLY;
    }

    static GetMmes decode(Decoder in) {
      return new GetMmes(in.getShort(), in.getAdded(FRESH, 1) == 1);
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).putShort(partition).putAdded(FRESH, fresh ? 1 : 0, 1);
    }
  }

  /**
   * Tells the continuous backups of a {@link RaiseSurcharge} that is to come, in place of any
   * earlier one. From level 8 on. Answered with {@link Answer.Done}.
   *
   * @param notedBy a follower whose folder knows of it already, or 0
   */
  record AnnounceSurcharge(int partition, Surcharge least, int notedBy)
      implements Maintenance, Partitioned, CommonChange {
    @Override
    public Operation operation() {
      return Operation.ANNOUNCE_SURCHARGE;
    }

    @Override
    public Level level() {
      return Level.V8;
    }

    public static AnnounceSurcharge decode(Decoder in) {
      return new AnnounceSurcharge(in.getShort(), Surcharge.decode(in), in.getInt());
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).putShort(partition).put(least).putInt(notedBy);
    }
  }

  /**
   * Makes a partition's surcharge at least this high. Answered with {@link Answer.Done}. From level
   * 8 on, it is refused as a conflict until each follower has its {@link AnnounceSurcharge}.
   *
   * @param liftsStored whether the subscribers that are already stored rise by as much
   */
  record RaiseSurcharge(int partition, Surcharge least, boolean liftsStored)
      implements Maintenance, Partitioned, CommonChange {
    @Override
    public Operation operation() {
      return Operation.RAISE_SURCHARGE;
    }

    static RaiseSurcharge decode(Decoder in) {
      return new RaiseSurcharge(in.getShort(), Surcharge.decode(in), in.getBoolean());
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).putShort(partition).put(least).putBoolean(liftsStored);
    }
  }

  /** Declares that no lost subscriber will come back. Answered with {@link Answer.Done}. */
  record EndSurcharge(int partition) implements Maintenance, Partitioned, CommonChange {
    @Override
    public Operation operation() {
      return Operation.END_SURCHARGE;
    }

    static EndSurcharge decode(Decoder in) {
      return new EndSurcharge(in.getShort());
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).putShort(partition);
    }
  }

  /**
   * Declares that every number has been mended since the loss of changes that has this mark. From
   * level 7 on. Answered with {@link Answer.Done}.
   */
  record EndDoubt(int partition, long mark) implements Maintenance, Partitioned, CommonChange {
    @Override
    public Operation operation() {
      return Operation.END_DOUBT;
    }

    static EndDoubt decode(Decoder in) {
      return new EndDoubt(in.getShort(), in.getLong());
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).putShort(partition).putLong(mark);
    }
  }

  /**
   * Has each replica sum up its state as of this entry, and tell the log. Answered with {@link
   * Answer.Done}, before they have. Their {@link Likeness} is part of their status.
   */
  record Compare(int partition) implements Maintenance, Partitioned, CommonChange {
    @Override
    public Operation operation() {
      return Operation.COMPARE;
    }

    @Override
    public Level level() {
      return Level.V9;
    }

    public static Compare decode(Decoder in) {
      return new Compare(in.getShort());
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).putShort(partition);
    }
  }

  /**
   * Has a site's replica take the owner's state in place of its own. Answered with {@link
   * Answer.Done} before it has, or refused as a conflict if it is not the odd one out.
   */
  record Rebuild(int partition, int site) implements Maintenance, Partitioned, CommonChange {
    @Override
    public Operation operation() {
      return Operation.REBUILD;
    }

    @Override
    public Level level() {
      return Level.V9;
    }

    public static Rebuild decode(Decoder in) {
      return new Rebuild(in.getShort(), in.getByte());
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).putShort(partition).putByte(site);
    }
  }

  /** Answered with {@link Answer.Tokens}. From level 7 on. */
  record GetTokens(boolean fresh) implements Maintenance, Partitioned {
    @Override
    public int partition() {
      return AccessToken.PARTITION;
    }

    @Override
    public Operation operation() {
      return fresh ? Operation.GET_TOKENS : Operation.GET_TOKENS_LOCALLY;
    }

    static GetTokens decode(Decoder in) {
      return new GetTokens(in.getBoolean());
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).putBoolean(fresh);
    }
  }

  /**
   * Answered with {@link Answer.Done}, or refused as a conflict unless its version is the next. So
   * no late or repeated call brings a revoked token back.
   */
  record ReplaceTokens(TokenList next) implements Maintenance, Partitioned, CommonChange {
    @Override
    public int partition() {
      return AccessToken.PARTITION;
    }

    @Override
    public Operation operation() {
      return Operation.REPLACE_TOKENS;
    }

    @Override
    public Level level() {
      return next.level();
    }

    static ReplaceTokens decode(Decoder in) {
      return new ReplaceTokens(TokenList.decode(in));
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).put(next);
    }
  }

  /** Answered with {@link Answer.Surcharged}. */
  record GetSurcharge(int partition, boolean fresh) implements Maintenance, Partitioned {
    private static final int FRESH = 1;

    public GetSurcharge(int partition) {
      this(partition, true);
    }

    @Override
    public Operation operation() {
      return fresh ? Operation.GET_SURCHARGE : Operation.GET_SURCHARGE_LOCALLY;
    }

    static GetSurcharge decode(Decoder in) {
      return new GetSurcharge(in.getShort(), in.getAdded(FRESH, 1) == 1);
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).putShort(partition).putAdded(FRESH, fresh ? 1 : 0, 1);
    }
  }
}
