package io.kestrel.transport.link;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Level;
import io.kestrel.codec.Link;
import io.kestrel.codec.MalformedException;
import io.kestrel.codec.Release;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One ordered stream between two processes, which carries the batches of several links. They open
 * and close together. Only {@link #send}, {@link #closeLater} and {@link #admitOnly} are for other
 * threads.
 */
final class Trunk {
  /** A process's threads beat together, each at the end of the turn that it is in. */
  static final long LINGER_NANOS = 2_000_000;

  final long id;
  final Endpoint peer;
  final Release peerRelease;
  final Outbox outbox = new Outbox();
  final Strands strands;

  private final Trunks thread;
  private final Hello theirs;
  private final List<TrunkLink> links = new ArrayList<>();
  private final Frames batches = new Frames(Link.MAX_MESSAGE_BYTES + 2 * TrunkLink.BATCH_BYTES);
  private final Runnable awaitWrite;
  private final Runnable endLinger = this::endLinger;
  private boolean paused;
  private boolean closed;
  private int silentSweeps;
  private long parcelSurplusBytes;

  /** Only the end that has the dialler can add connections. */
  Trunk(Trunks thread, long id, Hello theirs, boolean far, @Nullable Dialler dialler) {
    this.thread = thread;
    this.id = id;
    this.theirs = theirs;
    peer = theirs.from();
    peerRelease = theirs.release();
    // A copy that is asked for then comes soon after TCP's first repair, should that be late.
    var received = new Reassembly(this::receive, thread.settings.roundTripNanos() / 3);
    strands = new Strands(far, dialler == null ? null : dialler::widen, received);
    Pacer pacer = thread.pacer(far);
    awaitWrite = () -> pacer.add(this);
  }

  /** Both ends add the links in one order, before any is opened. */
  void add(CoreLinks owner, Endpoint other) {
    links.add(new TrunkLink(this, links.size(), owner, other));
  }

  void open() {
    links.forEach(link -> link.owner.onOpen(link));
  }

  void send(int link, Encoder batch, boolean hurried) {
    switch (outbox.add(link, batch, hurried || links.size() == 1)) {
      case NONE -> {}
      case LINGER -> thread.reactor.executeIn(LINGER_NANOS, endLinger);
      case WRITE -> {
        if (thread.reactor.eventLoop().inEventLoop()) {
          awaitWrite.run();
        } else {
          thread.reactor.execute(awaitWrite);
        }
      }
      case CLOSE -> closeLater("it does not keep up with what is sent to it");
    }
  }

  /** Returns whether all has been written. */
  boolean write() {
    return closed || strands.write(outbox);
  }

  /** Reads again if every core has room, and returns whether it does. */
  boolean resume() {
    for (TrunkLink link : links) {
      if (!closed && !link.owner.hasRoom(link)) {
        return false;
      }
    }
    paused = false;
    strands.setReading(true);
    return true;
  }

  /** Silence is counted in sweeps, so that a pause of our own counts as one. */
  void sweep(int mostSweeps) {
    if (++silentSweeps > mostSweeps) {
      close(paused ? "a thread here does not take what it sends" : "it fell silent");
    } else if (!thread.settings.isMember().test(peer)) {
      close(Handshake.STRANGER);
    } else if (thread.settings.isReplaced(theirs)) {
      close(Handshake.REPLACED);
    }
  }

  void admitOnly(Level oldest) {
    thread.oldest = oldest;
  }

  void closeLater(@Nullable String complaint) {
    thread.reactor.execute(() -> close(complaint));
  }

  void close(@Nullable String complaint) {
    if (closed) {
      return;
    }
    closed = true;
    if (complaint != null) {
      String who = peer.commonName();
      thread.complain(who, "Lost a link with " + who + ": " + complaint);
    }
    outbox.close();
    strands.close();
    links.forEach(link -> link.owner.onClose(link));
    thread.forget(this);
  }

  /** Whether most of what has come since the last call was parcels between agents. */
  boolean wasBusyWithParcels() {
    boolean busy = parcelSurplusBytes >= TrunkLink.BATCH_BYTES;
    parcelSurplusBytes = 0;
    return busy;
  }

  /** A beat comes for all trunks at once, so calls would wait if it were paid for like them. */
  private void endLinger() {
    if (outbox.hurry() && !write()) {
      awaitWrite.run();
    }
  }

  private static boolean beginsWithParcel(Decoder batch) {
    return batch.remaining() > Integer.BYTES
        && batch.array()[batch.position() + Integer.BYTES] == Link.PARCEL;
  }

  private void receive(Decoder piece) {
    silentSweeps = 0;
    batches.add(piece);
    Decoder batch;
    while (!closed && (batch = batches.next()) != null) {
      int number = batch.getShort();
      if (number >= links.size()) {
        throw MalformedException.unknown("link", number);
      }
      parcelSurplusBytes += beginsWithParcel(batch) ? batch.remaining() : -batch.remaining();
      TrunkLink link = links.get(number);
      if (!link.owner.onBatch(link, batch) && !paused) {
        paused = true;
        strands.setReading(false);
        thread.resumeLater(this);
      }
    }
  }
}
