package io.kestrel.client;

import static io.kestrel.client.Slots.startOf;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.LittleEndian;
import io.kestrel.protocol.CallHead;
import io.kestrel.protocol.Request;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The calls that go as nearly all do: to the replica at home, which answers. Such a call is no
 * object but a slot, which also holds what its caller keeps. When anything else befalls it, it is
 * unfolded into a {@link Call}, and the {@link Dispatcher} goes on from there.
 *
 * <pre>
 *  0  arrivedNanos
 *  8  startedNanos
 * 16  {@link VectorOrder#passed} at its start
 * 24  its position on the link
 * 32  partition
 * 36  attempts
 * 40  the caller's
 * </pre>
 */
public final class FlatCalls {
  /** Whoever starts these calls. */
  public interface Caller {
    /** The request must be within {@link CallBounds}, and for any replica. */
    void putRequest(Encoder out, int slot);

    /**
     * Takes an answer, by {@link #end}, {@link #next} or {@link #again}. Or it changes nothing and
     * returns false, as it must for a refusal that it passes on.
     */
    boolean takes(int slot, Decoder answer);

    /** Brings what these slots' answers will need into the processor's cache. */
    void expect(int[] slots, int count);

    /** A call that will do what the slot's would have done. The slot is then free. */
    Call unfold(int slot);
  }

  /** Takes a call that is still a slot. */
  public interface Visitor {
    void visit(long number, int slot);
  }

  private static final int ARRIVED = 0;
  private static final int STARTED = 8;
  private static final int PASSED = 16;
  private static final int POSITION = 24;
  private static final int PARTITION = 32;
  private static final int ATTEMPTS = 36;
  private static final int CALLERS = 40;

  /** The most that a caller may ask for. */
  public static final int CALLERS_BYTES = 14 * Slots.CELL_BYTES - CALLERS;

  /** Stands for a request that cannot be written. The dispatcher refuses it. */
  private static final Request OUT_OF_BOUNDS = new Request.FindNumber(-1, false);

  private final Encoder scratch = new Encoder();
  private final Decoder reader = new Decoder();
  private final NodeClient client;
  private final Dispatcher dispatcher;
  private final ReplicaMap replicas;
  private final VectorOrder order;
  private final CallRing ring;
  private final long callNanos;
  private @Nullable Caller caller;
  private final Slots slots = new Slots();
  private @Nullable ShardLink[] shards = new ShardLink[0];

  /** Keeps the compiler from dropping loads whose values nobody needs. */
  @SuppressWarnings("UnusedVariable")
  private int fetched;

  /** The number of the call whose answer the caller has. */
  private long answered;

  FlatCalls(
      NodeClient client,
      Dispatcher dispatcher,
      ReplicaMap replicas,
      VectorOrder order,
      CallRing ring) {
    this.client = client;
    this.dispatcher = dispatcher;
    this.replicas = replicas;
    this.order = order;
    this.ring = ring;
    callNanos = client.timings().callNanos();
  }

  public void setCaller(Caller caller) {
    this.caller = caller;
  }

  /**
   * A slot with so many bytes for the caller, to fill and then to {@link #start}. Slots are small
   * numbers, from 0.
   */
  public int claim(int callersBytes) {
    int slot = slots.claim(CALLERS + callersBytes);
    if (slot >= shards.length) {
      shards = Arrays.copyOf(shards, slots.limit());
    }
    return slot;
  }

  /** The array that has the caller's bytes. */
  public byte[] array(int slot) {
    return slots.array(slot);
  }

  /** Where they begin. */
  public static int offset(int slot) {
    return startOf(slot) + CALLERS;
  }

  public long arrivedNanos(int slot) {
    return LittleEndian.getLong(array(slot), startOf(slot) + ARRIVED);
  }

  /** Asks the partition of an IMSI or a number. The answer never comes before this returns. */
  public void start(int slot, long key, long arrivedNanos) {
    int partition = client.topology().partitionOf(key);
    ShardLink shard = dispatcher.takesAnother() ? usualShard(partition, arrivedNanos) : null;
    if (shard == null) {
      startInGeneral(slot, arrivedNanos);
      return;
    }
    byte[] page = array(slot);
    int at = startOf(slot);
    LittleEndian.putLong(page, at + ARRIVED, arrivedNanos);
    LittleEndian.putLong(page, at + STARTED, client.nowNanos());
    LittleEndian.putLong(page, at + PASSED, order.passed());
    LittleEndian.putInt(page, at + PARTITION, partition);
    attempt(slot, ring.addSlot(slot), 1, shard, arrivedNanos);
  }

  /** Whether such vectors may be passed on without a look at their order. */
  public boolean areInOrder(int site, int ind) {
    return order.cannotBeOvertaken(site, ind);
  }

  /** Ends the call that is being answered. Its slot is not to be used once the caller returns. */
  public void end(int slot) {
    endAttempt(slot);
    ring.remove(answered);
    giveBack(slot);
  }

  /** Ends it, and starts another in its slot, for a request that arrived at the same time. */
  public void next(int slot, long key) {
    endAttempt(slot);
    ring.remove(answered);
    start(slot, key, arrivedNanos(slot));
  }

  /** Makes another attempt at it, with the request that the caller now writes. */
  public void again(int slot) {
    endAttempt(slot);
    byte[] page = array(slot);
    int at = startOf(slot);
    ShardLink shard = usualShard(LittleEndian.getInt(page, at + PARTITION), arrivedNanos(slot));
    if (shard == null) {
      dispatcher.attempt(unfold(answered, slot), client.nowNanos());
    } else {
      attempt(
          slot, answered, LittleEndian.getInt(page, at + ATTEMPTS) + 1, shard, arrivedNanos(slot));
    }
  }

  /** Offers an answer to the caller. If this returns false, the decoder has moved. */
  boolean takes(ShardLink from, long id, Decoder answer) {
    long number = Call.numberOf(id);
    int slot = ring.slotOf(number);
    answered = number;
    return slot != CallRing.NO_SLOT
        && shards[slot] == from
        && id == Call.attemptId(number, LittleEndian.getInt(array(slot), startOf(slot) + ATTEMPTS))
        && caller().takes(slot, answer);
  }

  /** The unanswered call with this number, which is unfolded if need be. */
  public @Nullable Call call(long number) {
    int slot = ring.slotOf(number);
    return slot == CallRing.NO_SLOT ? ring.get(number) : unfold(number, slot);
  }

  void unfoldAllAt(ShardLink shard) {
    ring.forEachFrom(
        0,
        _ -> {},
        (number, slot) -> {
          if (shards[slot] == shard) {
            unfold(number, slot);
          }
        });
  }

  long startedNanos(int slot) {
    return LittleEndian.getLong(array(slot), startOf(slot) + STARTED);
  }

  long passedAtStart(int slot) {
    return LittleEndian.getLong(array(slot), startOf(slot) + PASSED);
  }

  void expect(int[] some, int count) {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += shards[some[i]] == null ? 0 : 1;
    }
    slots.fetch(some, count);
    fetched = sum;
    caller().expect(some, count);
  }

  private @Nullable ShardLink usualShard(int partition, long arrivedNanos) {
    ShardLink shard = replicas.usual(partition);
    return shard == null || client.nowNanos() - arrivedNanos >= callNanos || shard.link.isFull()
        ? null
        : shard;
  }

  private void attempt(int slot, long number, int attempts, ShardLink shard, long arrivedNanos) {
    byte[] page = array(slot);
    int at = startOf(slot);
    LittleEndian.putLong(page, at + POSITION, shard.onAttempt());
    LittleEndian.putInt(page, at + ATTEMPTS, attempts);
    shards[slot] = shard;
    try {
      Encoder out = shard.link.begin();
      CallHead.put(out, Call.attemptId(number, attempts), shard.clock.toPeer(arrivedNanos));
      caller().putRequest(out, slot);
      shard.link.end(out);
    } catch (RuntimeException | StackOverflowError fault) {
      client.bulkhead().contain(fault, "a call has left the flat path");
      shard.attempts--;
      shards[slot] = null;
      ring.remove(number);
      startInGeneral(slot, arrivedNanos);
    }
  }

  private void startInGeneral(int slot, long arrivedNanos) {
    Request request = requestOf(slot);
    client.call(release(slot), request, arrivedNanos);
  }

  private void endAttempt(int slot) {
    ShardLink shard = Objects.requireNonNull(shards[slot]);
    shard.onTaken(LittleEndian.getLong(array(slot), startOf(slot) + POSITION));
    shard.attempts--;
    shards[slot] = null;
  }

  private Call unfold(long number, int slot) {
    byte[] page = array(slot);
    int at = startOf(slot);
    Request request = requestOf(slot);
    Call call = release(slot).begin(request, arrivedNanos(slot));
    call.number = number;
    call.partition = LittleEndian.getInt(page, at + PARTITION);
    call.startedNanos = startedNanos(slot);
    call.deadlineNanos = dispatcher.deadlineOf(call.startedNanos);
    call.passedAtStart = passedAtStart(slot);
    call.passedAtAttempt = call.passedAtStart;
    call.position = LittleEndian.getLong(page, at + POSITION);
    call.attempts = (short) LittleEndian.getInt(page, at + ATTEMPTS);
    call.shard = shards[slot];
    shards[slot] = null;
    ring.replaceSlot(call);
    return call;
  }

  private Request requestOf(int slot) {
    scratch.clear();
    try {
      caller().putRequest(scratch, slot);
      return Request.decode(reader.wrap(scratch.array(), 0, scratch.size()));
    } catch (RuntimeException | StackOverflowError fault) {
      client.bulkhead().contain(fault, "a call was not sent");
      return OUT_OF_BOUNDS;
    }
  }

  private Call release(int slot) {
    Call call = caller().unfold(slot);
    giveBack(slot);
    return call;
  }

  /** Frees a slot that has not started. */
  public void giveBack(int slot) {
    slots.giveBack(slot);
  }

  private Caller caller() {
    return Objects.requireNonNull(caller, "only a caller claims slots");
  }
}
