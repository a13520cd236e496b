package io.kestrel.raft;

import static io.kestrel.codec.Endpoint.SITES;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Level;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Three replicas of one partition, 30 ms apart, whose machine is the list of committed numbers. */
final class Trio {
  static final long MS = 1_000_000;
  static final long ROUND_TRIP = 60 * MS;
  static final long MINUTE = 60_000 * MS;

  static final int CHECKPOINT = 0;

  private record Step(long nanos, long order, Runnable action) {}

  /** The fate of one proposal. */
  static final class Fate {
    final long value;
    boolean applied;
    boolean refused;
    long tookNanos;

    Fate(long value) {
      this.value = value;
    }
  }

  final Random random;
  final Site[] sites = new Site[SITES];
  boolean trustsDisks;
  final boolean[] cutOff = new boolean[SITES];
  final boolean[] disabled = new boolean[SITES];
  final Map<Environment.Event, Integer> events = new EnumMap<>(Environment.Event.class);
  final Position[] witnesses = {Position.START, Position.START, Position.START};
  double loss;
  int paddingBytes;

  /** What the links say of a site. They notice nothing unless a test has them do so. */
  IntFunction<Hearing> hearing = _ -> Hearing.HEARD;

  /** Chooses messages to lose. */
  Predicate<Envelope> lost = _ -> false;

  final Pace pace;
  private long lastOrderId;
  private final PriorityQueue<Step> steps =
      new PriorityQueue<>(Comparator.comparingLong(Step::nanos).thenComparingLong(Step::order));
  private long now;
  private long order;
  private long lastValue;

  Trio(long seed) {
    this(seed, MINUTE);
  }

  Trio(long seed, long suspendNanos) {
    this(seed, suspendNanos, 16);
  }

  Trio(long seed, long suspendNanos, int retainedEntries) {
    pace =
        new Pace(
            ROUND_TRIP,
            50 * MS,
            400 * MS,
            1000 * MS,
            suspendNanos,
            1500 * MS,
            64,
            retainedEntries,
            0);
    random = new Random(seed);
    Arrays.setAll(sites, site -> new Site(site, new ArrayList<>(), false));
    run(8000 * MS);
  }

  void run(long nanos) {
    long end = now + nanos;
    while (steps.peek().nanos <= end) {
      Step step = steps.remove();
      now = step.nanos;
      step.action.run();
    }
    now = end;
  }

  /**
   * Restarts a site with the first records of its disk. A doubted disk stays so until it flushes.
   */
  void restart(int site, int records, boolean vouched) {
    insert(site, sites[site].disk.subList(0, records), vouched && sites[site].witnessed);
  }

  void insert(int site, List<byte[]> disk, boolean vouched) {
    sites[site] = new Site(site, new ArrayList<>(disk), vouched);
  }

  void reboot(int site) {
    witnesses[site] = Position.START;
    restart(site, sites[site].disk.size(), false);
  }

  /** Gives the sites named one order to waive another. */
  void waive(int site, int... told) {
    lastOrderId++;
    for (int each : told) {
      sites[each].replica.waive(site, lastOrderId, now);
    }
  }

  /** Runs until the very step that makes the condition true. */
  void runUntil(BooleanSupplier condition) {
    long end = now + MINUTE;
    while (!condition.getAsBoolean()) {
      assertThat(now).as("the time by which it should have happened").isLessThan(end);
      run(steps.element().nanos - now);
    }
  }

  /** Whether a query is answered as current within two seconds. */
  boolean confirms(int site) {
    boolean[] confirmed = {false};
    sites[site].query(current -> confirmed[0] = current, now);
    run(2000 * MS);
    return confirmed[0];
  }

  /** Proposes, and waits for two seconds. */
  Fate change(int site) {
    Fate fate = propose(site);
    run(2000 * MS);
    return fate;
  }

  Fate propose(int site) {
    Fate fate = new Fate(++lastValue);
    long start = now;
    sites[site].replica.draft().putLong(fate.value).putRaw(new byte[paddingBytes], 0, paddingBytes);
    sites[site].replica.propose(
        new ProposalListener<>() {
          @Override
          public void onApplied(Long result, Ticket ticket) {
            fate.applied = true;
            fate.tookNanos = now - start;
          }

          @Override
          public void onFailed(boolean mayTakeEffect, Ticket ticket) {
            fate.refused = !mayTakeEffect;
          }
        },
        false,
        now);
    return fate;
  }

  long now() {
    return now;
  }

  private void after(long nanos, Runnable action) {
    steps.add(new Step(now + nanos, order++, action));
  }

  final class Site implements Environment, StateMachine<Long> {
    final List<byte[]> disk;
    final Replica<Long> replica;
    List<Long> values = new ArrayList<>();
    int chunksTaken;
    long checkpointNanos = MS;
    boolean logTooLong;
    boolean founder = true;
    boolean drained;
    boolean foreign;
    int openStates;
    boolean stoppedAsWaived;
    boolean foundOld;
    private final int site;
    private final boolean beganEmpty;

    private final List<byte[]> open = new ArrayList<>();
    private final Transfers transfers = new Transfers(pace);
    private final Workspace workspace = new Workspace();
    private final Encoder record = new Encoder();
    private final UsualMessages incoming = new UsualMessages();
    private boolean saving;
    private boolean wanted;
    private boolean flushing;
    long flushNanos = MS;
    private boolean finishing;
    private boolean witnessed;

    Site(int site, List<byte[]> disk, boolean vouched) {
      this.site = site;
      this.disk = disk;
      beganEmpty = disk.isEmpty();
      witnessed = vouched;
      replica = new Replica<>(0, site, pace, this, this);
      disk.forEach(this::replay);
      replica.start(vouched ? Start.VOUCHED : Start.REBOOTED);
      later(0, this::tick);
    }

    void query(Consumer<Boolean> done, long bornNanos) {
      replica.draftQuery();
      replica.query((current, _) -> done.accept(current), bornNanos);
    }

    private void replay(byte[] record) {
      var in = new Decoder(record);
      if (record[0] != CHECKPOINT) {
        assertThat(replica.replay(in)).isTrue();
        return;
      }
      in.skip(1);
      replica.load(in);
      Sink sink = restore();
      sink.accept(in);
      sink.install();
    }

    /** It is one record, whose place on the disk tells what it covers. */
    private void checkpoint() {
      write(out -> {
        Source state = replica.save(out.putByte(CHECKPOINT));
        while (state.hasNext()) {
          state.next(out);
        }
        state.close();
      });
      saving = true;
    }

    private void tick() {
      replica.tick();
      transfers.proceed(now);
      if (replica.isRecovering() && !finishing && replica.owner() != Replica.NO_OWNER) {
        finishing = true;
        replica.draft().putLong(0);
        replica.propose(
            new ProposalListener<>() {
              @Override
              public void onApplied(Long result, Ticket ticket) {
                replica.finishRecovery();
              }

              @Override
              public void onFailed(boolean mayTakeEffect, Ticket ticket) {
                finishing = false;
              }
            },
            true,
            now);
      }
      later(10 * MS, this::tick);
    }

    private void later(long nanos, Runnable action) {
      after(
          nanos,
          () -> {
            if (sites[site].equals(this) && !stoppedAsWaived) {
              action.run();
            }
          });
    }

    private void flush() {
      if (wanted && !flushing) {
        replica.onSeal();
        wanted = false;
        flushing = true;
        List<byte[]> batch = List.copyOf(open);
        open.clear();
        boolean saved = saving;
        saving = false;
        later(
            flushNanos,
            () -> {
              disk.addAll(batch);
              witnessed = true;
              flushing = false;
              replica.onFlushed();
              if (saved) {
                replica.onSaved();
              }
              flush();
            });
      }
    }

    @Override
    public long nowNanos() {
      return now;
    }

    @Override
    public RandomGenerator random() {
      return random;
    }

    @Override
    public Encoder beginWrite() {
      record.clear();
      return record;
    }

    @Override
    public void endWrite() {
      open.add(record.toBytes());
      requestFlush();
    }

    @Override
    public void requestFlush() {
      wanted = true;
      later(0, this::flush);
    }

    @Override
    public void send(Heading heading, Message message) {
      Envelope envelope = heading.around(message);
      byte[] bytes = Encoder.bytesOf(message);
      if (!cutOff[envelope.from()]
          && !cutOff[envelope.to()]
          && !lost.test(envelope)
          && random.nextDouble() >= loss) {
        after(
            ROUND_TRIP / 2 + (random.nextDouble() < loss ? random.nextLong(500 * MS) : 0),
            () -> {
              Site target = sites[envelope.to()];
              if (!target.stoppedAsWaived) {
                target.replica.receive(
                    heading,
                    target.incoming.read(new Decoder(bytes)),
                    (_, answer) -> target.send(answer.heading(), answer.message()));
              }
            });
      }
    }

    @Override
    public boolean canStreamTo(int to) {
      return true;
    }

    @Override
    public boolean reachesSlowly(int to) {
      return false;
    }

    @Override
    public boolean reaches(int to) {
      return !cutOff[site] && !cutOff[to] && !sites[to].stoppedAsWaived;
    }

    @Override
    public boolean isOrderedSuspended(int of) {
      return false;
    }

    @Override
    public boolean hasWithdrawn(int of) {
      return false;
    }

    @Override
    public boolean isDisabled(int of) {
      return disabled[of];
    }

    @Override
    public Endpoint host(int of) {
      return new Endpoint(Endpoint.Role.NODE, of, 1, 0);
    }

    @Override
    public Hearing hearing(int of) {
      return hearing.apply(of);
    }

    @Override
    public Fitness fitness() {
      return replica.isRecovering() || drained ? Fitness.UNFIT : Fitness.FIT;
    }

    @Override
    public boolean isStalled() {
      return false;
    }

    @Override
    public boolean yieldsOwnership() {
      return false;
    }

    @Override
    public boolean isTooSlowToOwn() {
      return false;
    }

    @Override
    public void onFounding() {}

    @Override
    public boolean isFounding() {
      return founder;
    }

    @Override
    public boolean hasDroppedNode(int anySite) {
      return false;
    }

    @Override
    public boolean displacesNobody() {
      return true;
    }

    @Override
    public void onceSiblingsKnow(Runnable answer) {
      answer.run();
    }

    @Override
    public boolean hadNoSuccessor(int anySite, long generation) {
      return false;
    }

    @Override
    public boolean hasBestLogOfSite() {
      return true;
    }

    @Override
    public boolean isWaking() {
      return false;
    }

    @Override
    public Doubt doubt() {
      return beganEmpty ? Doubt.LOST : Doubt.MAY_BE_OLD;
    }

    @Override
    public boolean mayHaveMoved() {
      return false;
    }

    @Override
    public boolean mayReplace() {
      return true;
    }

    @Override
    public Level level() {
      return Level.LATEST;
    }

    @Override
    public boolean isAwayFromHome() {
      return false;
    }

    @Override
    public boolean displacesAbsentNode() {
      return false;
    }

    @Override
    public void witness(Position committed) {
      witnesses[site] = committed;
    }

    @Override
    public Position witnessed() {
      return witnesses[site];
    }

    @Override
    public void onOldDisk() {
      foundOld = true;
    }

    @Override
    public long seenGeneration(int other) {
      return 0;
    }

    @Override
    public void onStaleSource(int source) {}

    @Override
    public Workspace workspace() {
      return workspace;
    }

    @Override
    public Transfers transfers() {
      return transfers;
    }

    @Override
    public boolean isLogTooLong() {
      return logTooLong;
    }

    @Override
    public void requestCheckpoint() {
      later(checkpointNanos, this::checkpoint);
    }

    @Override
    public void onSuperseded(long generation) {
      throw new AssertionError("a site's one process has no successor");
    }

    @Override
    public void onLeftBehind() {
      throw new AssertionError("site " + site + " has committed an entry that the owner lacks");
    }

    @Override
    public void onLostHistory() {}

    @Override
    public boolean trustsDisks() {
      return trustsDisks;
    }

    @Override
    public void onWaived() {
      if (replica.lastIndex() > 0) {
        stoppedAsWaived = true;
      } else {
        later(0, () -> restart(site, 0, false));
      }
    }

    @Override
    public void onForeign() {
      foreign = true;
    }

    @Override
    public void count(Event event) {
      events.merge(event, 1, Integer::sum);
    }

    @Override
    public void order(byte[] bytes, int commandOffset, long bornNanos) {}

    @Override
    public void expect(Decoder command) {}

    @Override
    public void requestApply() {
      replica.apply();
    }

    @Override
    public Long apply(long index, Decoder command) {
      long value = command.getLong();
      if (value != 0) {
        values.add(value);
      }
      return value;
    }

    @Override
    public Source snapshot() {
      return sourceOf(values);
    }

    private Source sourceOf(List<Long> values) {
      openStates++;
      Iterator<Long> each = Stream.concat(Stream.of(0L), List.copyOf(values).stream()).iterator();
      return new Source() {
        @Override
        public boolean hasNext() {
          return each.hasNext();
        }

        @Override
        public void next(Encoder chunk) {
          for (int i = 0; i < 100 && each.hasNext(); i++) {
            chunk.putLong(each.next());
          }
        }

        @Override
        public void close() {
          openStates--;
        }
      };
    }

    @Override
    public Sink restore() {
      List<Long> restored = new ArrayList<>();
      return new Sink() {
        @Override
        public void accept(Decoder in) {
          chunksTaken++;
          while (in.remaining() > 0) {
            restored.add(in.getLong());
          }
        }

        @Override
        public Source snapshot() {
          return sourceOf(restored.subList(1, restored.size()));
        }

        @Override
        public void install() {
          values = new ArrayList<>(restored.subList(1, restored.size()));
        }

        @Override
        public void abort() {}
      };
    }
  }
}
