package io.kestrel.node.context;

import io.kestrel.codec.Bulkhead;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Contact;
import io.kestrel.protocol.Counter;
import io.kestrel.protocol.ListeningClock;
import io.kestrel.protocol.Reveal;
import io.kestrel.protocol.Timings;
import io.kestrel.raft.Environment;
import io.kestrel.state.table.PeerKeys;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** The surroundings of one shard's thread. */
public final class Context {
  public final Endpoint self;
  public final Timings timings;
  public final RandomGenerator random;
  public final PeerKeys hostKeys = new PeerKeys();
  public final Replies replies;
  public final SendingTimes sendingTimes;
  public final Dials dials;
  public final BackupFollower follower = new BackupFollower(this::nowNanos);

  /** Answers on this thread, once another has done the work. */
  public BiConsumer<Reveal, Consumer<Answer>> revealer =
      (suci, reply) -> reply.accept(suci.answerWith(null));

  /** Of a page of the change feed in a small partition. */
  public int feedBytes;

  public final Bulkhead bulkhead;
  private final long[] stats = new long[Stat.values().length];
  private final long[] events = new long[Environment.Event.values().length];
  private final ListeningClock listening = new ListeningClock();
  private long nowNanos;
  private Level level = Level.OLDEST;
  private boolean withdrawn;

  public Context(Endpoint self, Timings timings, RandomGenerator random) {
    this(self, timings, random, Bulkhead.none());
  }

  public Context(Endpoint self, Timings timings, RandomGenerator random, Bulkhead bulkhead) {
    this.bulkhead = bulkhead;
    replies = new Replies(bulkhead);
    this.self = self;
    this.timings = timings;
    this.random = random;
    sendingTimes = new SendingTimes(timings);
    dials = new Dials(listening, timings);
  }

  public long nowNanos() {
    return nowNanos;
  }

  public void setTime(long nanos) {
    nowNanos = nanos;
    listening.advance(nanos);
  }

  /** This shard may write anything of this level, to its disk and to any link. */
  public Level level() {
    return level;
  }

  public void setLevel(Level level) {
    this.level = level;
  }

  /** Whether this node is sick and acts as a lost one, so that its site rebuilds it. */
  public boolean isWithdrawn() {
    return withdrawn;
  }

  public void setWithdrawn(boolean withdrawn) {
    this.withdrawn = withdrawn;
  }

  /** A time that stands still while this thread is paused. */
  public long listenedNanos() {
    return listening.nanos();
  }

  public Contact newContact() {
    return new Contact(listening, timings);
  }

  public long nanosSince(long thenNanos) {
    return nowNanos - thenNanos;
  }

  public int site() {
    return self.site();
  }

  public long total(Stat stat) {
    return stats[stat.ordinal()];
  }

  public void count(Stat stat) {
    count(stat, 1);
  }

  public void count(Stat stat, long amount) {
    stats[stat.ordinal()] += amount;
  }

  public void count(Environment.Event event) {
    events[event.ordinal()]++;
  }

  public List<Counter> counters() {
    return Stream.concat(
            Arrays.stream(Stat.values()).map(stat -> total(stat, stats)),
            Arrays.stream(Environment.Event.values()).map(event -> total(event, events)))
        .toList();
  }

  private static Counter total(Enum<?> name, long[] values) {
    return new Counter(name.name().toLowerCase(Locale.ROOT) + "_total", values[name.ordinal()]);
  }
}
