package io.kestrel.transport.link;

import io.kestrel.codec.Core;
import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.MalformedException;
import io.kestrel.transport.Reactor;
import io.kestrel.transport.Seat;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * The links of one core to other processes. What a trunk on another thread has for the core waits
 * here, in order, as does all that comes while its {@link Seat} is away.
 */
final class CoreLinks {
  /** Trunks stop reading above this. A shard that took in all of a flood would fall silent. */
  private static final int BOUND_BYTES = 256 << 10;

  /**
   * What a shard sends ends work that is under way, so a turn must take all that has come. This is
   * 0.2 s of entries at the highest rate. See journal/bugs/long-turns-starve-the-log.md.
   */
  static final int SHARDS_BOUND_BYTES = 4 << 20;

  /** These stand in the place of a batch's length. */
  private static final int OPENED = -1;

  private static final int CLOSED = -2;

  private static final class Mail {
    final List<TrunkLink> links = new ArrayList<>();
    final Encoder events = new Encoder();
  }

  final Reactor reactor;
  private final Seat seat;
  private final Core core;

  /** The links that the core has been told are open. */
  private final Map<Endpoint, TrunkLink> open = new ConcurrentHashMap<>();

  private final ArrayDeque<TrunkLink> unflushed = new ArrayDeque<>();
  private final Decoder message = new Decoder();
  private final Runnable readMail = this::readMail;
  private Mail arriving = new Mail();
  private Mail spare = new Mail();

  /** Whether the core's own thread has posted mail, which its next event must not overtake. */
  private boolean postedAtHome;

  CoreLinks(Reactor reactor, Core core) {
    this.reactor = reactor;
    this.core = core;
    seat = reactor.drive(core);
    seat.afterSteps(this::flush);
  }

  /** Called on the trunk's thread, as are the next two. */
  void onOpen(TrunkLink link) {
    if (enter()) {
      reactor.guard(() -> open(link));
      seat.leave();
    } else {
      post(link, OPENED);
    }
  }

  /** Returns whether the core can take more. */
  boolean onBatch(TrunkLink link, Decoder batch) {
    if (enter()) {
      deliver(link, batch);
      seat.leave();
      return true;
    }
    synchronized (this) {
      post(link, batch.remaining());
      arriving.events.putRaw(batch.array(), batch.position(), batch.remaining());
      return hasRoom(link);
    }
  }

  void onClose(TrunkLink link) {
    post(link, CLOSED);
  }

  /** Any thread may call this. */
  void tell(Consumer<Core> event) {
    seat.execute(() -> event.accept(core));
  }

  synchronized boolean hasRoom(TrunkLink link) {
    boolean ofAShard = link.peer().role() == Endpoint.Role.NODE;
    return arriving.events.size() < (ofAShard ? SHARDS_BOUND_BYTES : BOUND_BYTES);
  }

  boolean isLinkedWith(Endpoint peer) {
    return open.containsKey(peer);
  }

  void flushLater(TrunkLink link) {
    unflushed.add(link);
  }

  /** Returns false if the event must go by mail. */
  private boolean enter() {
    if (!reactor.eventLoop().inEventLoop()) {
      return false;
    }
    boolean entered = seat.tryEnter();
    if (entered && postedAtHome) {
      reactor.guard(readMail);
    }
    postedAtHome = !entered;
    return entered;
  }

  private void flush() {
    while (!unflushed.isEmpty()) {
      unflushed.remove().flush();
    }
  }

  private synchronized void post(TrunkLink link, int event) {
    if (arriving.links.isEmpty()) {
      seat.execute(readMail);
    }
    arriving.links.add(link);
    arriving.events.putInt(event);
  }

  private void readMail() {
    Mail mail;
    synchronized (this) {
      mail = arriving;
      arriving = spare;
    }
    // A core's time must be later than the arrival of what it is given.
    seat.tick();
    var events = new Decoder(mail.events.array(), 0, mail.events.size());
    var batch = new Decoder();
    for (TrunkLink link : mail.links) {
      int event = events.getInt();
      switch (event) {
        case OPENED -> open(link);
        case CLOSED -> close(link);
        default -> {
          deliver(link, batch.wrap(events.array(), events.position(), event));
          events.skip(event);
        }
      }
    }
    spare = mail.events.size() > 4 * BOUND_BYTES ? new Mail() : mail;
    mail.links.clear();
    mail.events.clear();
  }

  /** The peer has given up any older link, so the core hears of that one's end first. */
  private void open(TrunkLink link) {
    TrunkLink older = open.get(link.peer());
    if (older != null) {
      close(older);
    }
    open.put(link.peer(), link);
    core.onOpen(link);
  }

  private void close(TrunkLink link) {
    link.close();
    if (open.remove(link.peer(), link)) {
      core.onClose(link);
    }
  }

  private void deliver(TrunkLink link, Decoder batch) {
    try {
      core.expect(message.wrap(batch.array(), batch.position(), batch.remaining()));
      while (!link.isClosed() && batch.remaining() > 0) {
        core.onMessage(link, batch.getSized(message));
      }
    } catch (MalformedException e) {
      link.fail(Complaints.reason(e));
    }
  }
}
