package io.kestrel.node.procedure;

import io.kestrel.aka.Sqn;
import io.kestrel.codec.Encoder;
import io.kestrel.node.context.BackupFollower;
import io.kestrel.node.context.Context;
import io.kestrel.node.context.Stat;
import io.kestrel.node.lane.Lane;
import io.kestrel.protocol.AirCall;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServingRequest;
import io.kestrel.state.PartitionState;
import io.kestrel.state.entry.Command;
import io.kestrel.state.eps.VisitorsVectors;
import io.kestrel.state.table.Epochs;
import io.kestrel.state.table.SubscriberTable;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Answers AIRs (TS 29.272 5.2.3.1.3). The usual one waits for no disk and no other site. */
public final class Authentication {
  private static final int MAX_TRIES = 5;

  /** A resynchronisation through the log lands one to two times this far above the card. */
  private static final long LEAD_SEQS = 1 << 22;

  /** The range of the lead where the window has no room for that one. */
  private static final long MIN_SHORT_LEAD_SEQS = 1 << 8;

  private static final long MAX_SHORT_LEAD_SEQS = 1 << 12;

  /** No AAA server holds spare vectors, so all share one IND. */
  private static final long WIFI_HOST = Hashes.hostKey(" Wi-Fi");

  private record Call(
      Request.Authenticate request,
      long arrivedNanos,
      Consumer<Answer> reply,
      int tries,
      boolean hasStoredSlot) {
    int vectors() {
      return vectorsOf(request);
    }

    long indHolder() {
      return request.eap() == null ? request.hostKey() : WIFI_HOST;
    }

    Call asking(Request.Authenticate fewer) {
      return vectorsOf(fewer) == vectors()
          ? this
          : new Call(fewer, arrivedNanos, reply, tries, hasStoredSlot);
    }
  }

  /** What keeps the lane from issuing to a subscriber just now. */
  private enum Hindrance {
    NONE,
    LAPSED_LANE,
    REFUSAL,
    BACKUP,
    CLOSED_LANE
  }

  /** A step of a walk that waits for another site. */
  private record Step(Call call, long cardSeq, long boundSeq, long sinceNanos) {}

  private final Context context;
  private final PartitionLog log;
  private final Lane lane;
  private final VectorMaker maker;

  private final LongSupplier waiver;
  private final BooleanSupplier anotherSiteRuns;
  private final Raises raises;

  /** The calls that wait for the log or the disk. One that is no longer here has been answered. */
  private final Set<Call> waiting = new LinkedHashSet<>();

  /** Those whose slot is on its way to disk, each with what gives that back. */
  private final SequencedMap<Call, Runnable> storing = new LinkedHashMap<>();

  /** Those whose card waits for the {@link BackupFollower}. */
  private final Queue<Call> farAhead = new ArrayDeque<>();

  private final Queue<Step> heldSteps = new ArrayDeque<>();

  public Authentication(
      Context context,
      PartitionLog log,
      Lane lane,
      VectorMaker maker,
      LongSupplier waiver,
      BooleanSupplier anotherSiteRuns) {
    this.context = context;
    this.log = log;
    this.lane = lane;
    this.maker = maker;
    this.waiver = waiver;
    this.anotherSiteRuns = anotherSiteRuns;
    raises = new Raises(context, log);
  }

  void serve(Request.Authenticate request, long arrivedNanos, Consumer<Answer> reply) {
    attempt(new Call(request, arrivedNanos, reply, 1, false));
  }

  /**
   * Answers an AIR without an AUTS straight into its link, unless it would have to wait. Then it
   * changes nothing, and returns false.
   */
  boolean serveAtOnce(AirCall air, int caller, long callId) {
    PartitionState state = log.state();
    int row = state.subscribers.find(air.imsi);
    int kinds = kindsFor(row, air);
    int eutran = VisitorsVectors.eutran(kinds, air.eutranVectors, air.hostKey);
    int utran = VisitorsVectors.utran(kinds, air.utranVectors);
    int count = eutran + utran;
    if (hindrance(state, air.imsi, count == 0) != Hindrance.NONE || lane.storesSlotsFirst()) {
      return false;
    }
    long offset = state.subscribers.offset(row);
    long seq = lane.nextSeq(row, offset, state.epochs);
    long room = roomAfter(seq + count, offset, state.epochs);
    if (isPastTheRange(seq + count) || room < 0) {
      return false;
    }
    int ind = lane.issue(row, offset, state.epochs, seq, count, air.hostKey);
    maker.useKeysOf(state.subscribers, row);
    context.count(Stat.VECTORS, count);
    Encoder out = context.replies.begin(caller, callId);
    if (air.hostKey == Request.Authenticate.FIVE_G_HOST) {
      maker.writeForFiveG(out, air.visitedPlmn, context.site(), seq, ind);
    } else {
      maker.write(out, eutran, utran, air.visitedPlmn, context.site(), seq, ind);
    }
    context.replies.end();
    if (runsShort(room, state.epochs)) {
      raises.raiseSoon(air.imsi, seq + count);
    }
    return true;
  }

  boolean isIdle() {
    return waiting.isEmpty();
  }

  VectorMaker maker() {
    return maker;
  }

  /**
   * Whether the log's SEQs have passed any that it has forgotten. It hears of a waiver by an entry,
   * and of two lost disks from the first recovery to end.
   */
  boolean logCoversLosses() {
    return anotherSiteRuns.getAsBoolean() && !log.state().epochs.isNew(waiver.getAsLong());
  }

  /** Whether a restore from a continuous backup could repeat the card's next SQNs. */
  boolean awaitsBackup(long imsi) {
    return context.follower.awaits(imsi) || isUncovered(imsi);
  }

  /** Only this refuses a card. The wait for a follower without a name ends by itself. */
  boolean isUncovered(long imsi) {
    SubscriberTable table = log.state().subscribers;
    return table.coverage.hasFarCards() && table.coverage.isFar(table.find(imsi));
  }

  /** Leaves an AIR to another site. The lane opens all the same, since a split may follow. */
  void sendOn(Consumer<Answer> reply) {
    if (!lane.isOpen()) {
      lane.beginOpening(log.state().epochs);
    }
    reply.accept(Refusal.NOT_HERE.answer());
  }

  /** Sends the waiting calls on, if this replica has begun to lag since they came. */
  void tick() {
    raises.tick();
    if (!waiting.isEmpty() && log.isBetterElsewhere()) {
      List<Call> calls = List.copyOf(waiting);
      waiting.clear();
      storing.reversed().values().forEach(Runnable::run);
      storing.clear();
      calls.forEach(call -> call.reply.accept(Refusal.NOT_HERE.answer()));
    }
    // In a split, no other site can take the AIRs from a disk that has hung.
    if (!storing.isEmpty() && !lane.storesSlotsFirst()) {
      List.copyOf(storing.keySet()).forEach(this::onSlotStored);
    }
    for (int left = farAhead.size(); left > 0; left--) {
      Call call = farAhead.remove();
      if (!awaitsBackup(call.request.imsi())) {
        if (waiting.remove(call)) {
          retry(call);
        }
      } else if (context.nanosSince(call.arrivedNanos) <= BackupFollower.PATIENCE_NANOS
          || !isUncovered(call.request.imsi())) {
        farAhead.add(call);
      } else if (waiting.remove(call)) {
        refuse(call);
      }
    }
    while (!heldSteps.isEmpty() && isDue(heldSteps.element())) {
      Step step = heldSteps.remove();
      if (waiting.contains(step.call)) {
        walkUp(step.call, step.cardSeq, step.boundSeq);
      }
    }
  }

  /** The others hear a node again a round trip after its pause. */
  private boolean isDue(Step step) {
    return anotherSiteRuns.getAsBoolean()
        || context.nanosSince(step.sinceNanos)
            >= context.timings.roundTripNanos() + context.timings.suspectNanos();
  }

  private void attempt(Call call) {
    PartitionState state = log.state();
    int row = state.subscribers.find(call.request.imsi());
    boolean refused = finalRefusal(row, call.request) != null;
    switch (hindrance(state, call.request.imsi(), refused)) {
      case LAPSED_LANE -> call.reply.accept(Refusal.NOT_HERE.answer());
      case REFUSAL -> await(call, () -> askOwner(call));
      case BACKUP -> await(call, () -> farAhead.add(call));
      case CLOSED_LANE -> {
        lane.beginOpening(state.epochs); // Even if this call goes elsewhere: a split may follow.
        awaitEpoch(call, done -> lane.open(state.epochs, done));
      }
      case NONE ->
          issue(call.asking(state.eps.visitorsVectors.allowed(row, call.request)), state, row);
    }
  }

  private Hindrance hindrance(PartitionState state, long imsi, boolean refused) {
    if (lane.hasLapsed(state.epochs)) {
      return Hindrance.LAPSED_LANE;
    } else if (refused) {
      return Hindrance.REFUSAL;
    } else if (awaitsBackup(imsi)) {
      return Hindrance.BACKUP;
    }
    return lane.isOpen() ? Hindrance.NONE : Hindrance.CLOSED_LANE;
  }

  private @Nullable Refusal finalRefusal(int row, Request.Authenticate air) {
    if (row == SubscriberTable.NO_ROW) {
      return Refusal.USER_UNKNOWN;
    }
    ServingRequest.Eap mar = air.eap();
    if (mar != null) {
      return log.state().serving.aaa.refusal(row, mar);
    }
    return hasEps(row)
        ? log.state().eps.visitorsVectors.refusal(row, air)
        : Refusal.NO_EPS_SUBSCRIPTION;
  }

  /** The kinds of vector that an MME may have, as {@link VisitorsVectors} gives them. */
  private int kindsFor(int row, AirCall air) {
    return row != SubscriberTable.NO_ROW && hasEps(row)
        ? log.state().eps.visitorsVectors.kinds(row, air.abroad, air.sendersNetwork, air.hostKey)
        : VisitorsVectors.NONE;
  }

  private boolean hasEps(int row) {
    return log.state().eps.hasApns(row);
  }

  private void storeSlot(Call call, int row) {
    storing.put(call, lane.storeSlot(row, call.indHolder(), () -> onSlotStored(call)));
  }

  private void onSlotStored(Call call) {
    storing.remove(call);
    if (waiting.remove(call)) {
      attempt(new Call(call.request, call.arrivedNanos, call.reply, call.tries, true));
    }
  }

  /** Takes a step that waits for the log or the disk, unless another site would be quicker. */
  private void await(Call call, Runnable step) {
    if (log.isBetterElsewhere()) {
      call.reply.accept(Refusal.NOT_HERE.answer());
    } else {
      waiting.add(call);
      step.run();
    }
  }

  /** Taking an epoch runs its argument once that is on disk, or returns false. */
  private void awaitEpoch(Call call, Predicate<Runnable> take) {
    Runnable onDisk =
        () -> {
          if (waiting.remove(call)) {
            retry(call);
          }
        };
    await(
        call,
        () -> {
          if (!take.test(onDisk)) {
            waiting.remove(call);
            refuse(call);
          }
        });
  }

  /**
   * The subscriber may just be new or newly sold, and a final refusal makes a phone give up on its
   * SIM.
   */
  private void askOwner(Call call) {
    log.query(
        call.arrivedNanos,
        current -> {
          if (!waiting.remove(call)) {
            return;
          }
          Refusal refusal =
              finalRefusal(log.state().subscribers.find(call.request.imsi()), call.request);
          if (!current && !log.wasEverCurrent()) {
            // After a start, the agent may reach other sites that this node has yet to hear.
            call.reply.accept(Refusal.NOT_HERE.answer());
          } else if (!current) {
            refuse(call);
          } else if (refusal != null) {
            call.reply.accept(refusal.answer());
          } else {
            retry(call);
          }
        });
  }

  private void issue(Call call, PartitionState state, int row) {
    long offset = state.subscribers.offset(row);
    int count = call.vectors();
    useKeysOf(row);
    long cardSeq = cardSeq(call);
    // TS 33.102 6.3.5: a counter that the card would accept is left alone, which disarms replays.
    long nextSeq = lane.nextSeq(row, offset, state.epochs);
    boolean ahead = cardSeq >= nextSeq;
    long seq = ahead ? cardSeq + 1 + shortLead(state.epochs) : nextSeq;
    long room = roomAfter(seq + count, offset, state.epochs);
    if (isPastTheRange(seq + count) || (cardSeq >= 0 && seq + count - 1 - cardSeq > Sqn.DELTA)) {
      // A lane at the end of the range has only the spare IND left, which serves any other card.
      await(call, () -> beginStep(call, Math.max(cardSeq, 0), state.epochs.boundFor(offset)));
    } else if (room < 0) {
      await(call, () -> makeRoom(call, seq, ahead ? leadAbove(seq) : 0));
    } else if (lane.storesSlotsFirst() && !call.hasStoredSlot) {
      // Only now, or a refusal would bring a held vector closer to its end.
      await(call, () -> storeSlot(call, row));
    } else {
      int ind = lane.issue(row, offset, state.epochs, seq, count, call.indHolder());
      answer(call, call.request, seq, ind);
      if (ahead || runsShort(room, state.epochs)) {
        raises.raiseSoon(call.request.imsi(), seq + count);
      }
    }
  }

  private static boolean isPastTheRange(long endSeq) {
    return endSeq > Sqn.MAX_SEQ;
  }

  private long roomAfter(long endSeq, long offset, Epochs epochs) {
    return lane.windowEnd(offset, epochs) - endSeq;
  }

  private boolean runsShort(long room, Epochs epochs) {
    return room + lane.sparedSeqs(epochs) < epochs.windowSeqs() / 2;
  }

  /** The card's highest SEQ, or -1 if the request has no valid AUTS. */
  private long cardSeq(Call call) {
    if (call.request.resynchronisation().length == 0) {
      return -1;
    }
    long sqn = maker.sqnOf(call.request.resynchronisation());
    if (call.tries == 1 && !call.hasStoredSlot) {
      context.count(sqn < 0 ? Stat.BAD_AUTS : Stat.RESYNCHRONISATIONS);
    }
    return sqn < 0 ? -1 : Sqn.seq(sqn);
  }

  /**
   * Whoever took a card ahead, such as this cluster before a restore, has also issued vectors that
   * the card has not seen. The lead passes those. It is random, since an earlier life may have
   * answered this same card from the same SEQ.
   */
  long leadAbove(long seq) {
    return Math.min(context.random.nextLong(LEAD_SEQS, 2 * LEAD_SEQS), (Sqn.MAX_SEQ - seq) / 2);
  }

  /** Passes the spare vectors that a lost life of this cluster gave out just above the card. */
  long shortLead(Epochs epochs) {
    return epochs.surcharge().totalSeqs() == 0
        ? 0
        : context.random.nextLong(MIN_SHORT_LEAD_SEQS, MAX_SHORT_LEAD_SEQS);
  }

  /** Moves the window up through the log or, in a split and with no lead, by the lane's epochs. */
  private void makeRoom(Call call, long seq, long lead) {
    raises.raise(
        call.request.imsi(),
        seq + lead,
        call.arrivedNanos,
        answer -> {
          if (!waiting.remove(call)) {
            return;
          }
          PartitionState state = log.state();
          int row = state.subscribers.find(call.request.imsi());
          if (answer instanceof Answer.Done || row == SubscriberTable.NO_ROW) {
            retry(call);
          } else {
            long offset = state.subscribers.offset(row);
            awaitEpoch(
                call, done -> lane.extendTo(seq + call.vectors() - 1, offset, state.epochs, done));
          }
        });
  }

  private void beginStep(Call call, long cardSeq, long boundSeq) {
    if (heldSteps.isEmpty() && anotherSiteRuns.getAsBoolean()) {
      walkUp(call, cardSeq, boundSeq);
    } else {
      heldSteps.add(new Step(call, cardSeq, boundSeq, context.nowNanos()));
    }
  }

  /**
   * We never go down to a card that is more than Δ behind. All MMEs share the spare IND, so one
   * gets vectors to hold only at the last step, after which no other needs that IND.
   */
  private void walkUp(Call call, long cardSeq, long boundSeq) {
    // Two lost disks may have set the count back, and the first recovery to end tells the log.
    if (!Walks.hasRoomAbove(cardSeq) || !anotherSiteRuns.getAsBoolean()) {
      waiting.remove(call);
      refuse(call);
      return;
    }
    Request.Authenticate served =
        Walks.isLastStep(cardSeq, boundSeq) ? call.request : oneOfEachKind(call.request);
    int count = vectorsOf(served);
    log.submit(
        new Command.Walk(served.imsi(), count, waiver.getAsLong()),
        call.arrivedNanos,
        answer -> {
          if (!waiting.remove(call)) {
            return;
          }
          if (!(answer instanceof Answer.Done)) {
            refuse(call);
            return;
          }
          context.count(Stat.CARDS_WALKED_UP);
          PartitionState state = log.state();
          int row = state.subscribers.find(served.imsi());
          int earlier = state.subscribers.walks(row) - count;
          useKeysOf(row);
          answer(
              call,
              served,
              Walks.firstSeq(cardSeq, state.epochs.surcharge(), earlier),
              Answer.Vectors.SPARE_IND);
        });
  }

  private static Request.Authenticate oneOfEachKind(Request.Authenticate air) {
    return air.withCounts(Math.min(1, air.eutranVectors()), Math.min(1, air.utranVectors()));
  }

  private static int vectorsOf(Request.Authenticate air) {
    return air.eutranVectors() + air.utranVectors();
  }

  private void useKeysOf(int row) {
    maker.useKeysOf(log.state().subscribers, row);
  }

  private void answer(Call call, Request.Authenticate served, long firstSeq, int ind) {
    context.count(Stat.VECTORS, vectorsOf(served));
    call.reply.accept(maker.make(served, context.site(), firstSeq, ind));
  }

  private void retry(Call call) {
    if (call.tries == MAX_TRIES) {
      refuse(call);
    } else {
      attempt(
          new Call(
              call.request, call.arrivedNanos, call.reply, call.tries + 1, call.hasStoredSlot));
    }
  }

  private void refuse(Call call) {
    context.count(Stat.VECTORS_UNAVAILABLE);
    call.reply.accept(Refusal.VECTORS_UNAVAILABLE.answer());
  }
}
