package io.kestrel.transport.link;

import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Level;
import io.kestrel.codec.Link;
import io.kestrel.codec.Release;

/** A core's end of one of the links on a trunk. It is used on that core's thread. */
final class TrunkLink implements Link {
  /** A batch is read only once it is whole, so a long one would hold its first messages up. */
  static final int BATCH_BYTES = 16 << 10;

  final Trunk trunk;
  final CoreLinks owner;
  private final int number;
  private final Endpoint peer;
  private Encoder batch = new Encoder();
  private int frameStart;
  private boolean hurried;
  private boolean closed;

  TrunkLink(Trunk trunk, int number, CoreLinks owner, Endpoint peer) {
    this.trunk = trunk;
    this.number = number;
    this.owner = owner;
    this.peer = peer;
  }

  @Override
  public Endpoint peer() {
    return peer;
  }

  @Override
  public Release peerRelease() {
    return trunk.peerRelease;
  }

  @Override
  public void send(Encodable message) {
    hurried = true;
    sendBeat(message);
  }

  @Override
  public void sendBeat(Encodable message) {
    message.encode(begin());
    endFrame();
  }

  @Override
  public Encoder begin() {
    if (batch.size() == 0 && !closed) {
      owner.flushLater(this);
    }
    frameStart = batch.size();
    return batch.beginFrame();
  }

  @Override
  public void end(Encoder begun) {
    hurried = true;
    endFrame();
  }

  @Override
  public void abandon() {
    batch.abandonFrame();
  }

  @Override
  public boolean isWritable() {
    return !closed && trunk.outbox.hasRoom();
  }

  @Override
  public boolean hasSpareRoom() {
    return !closed && trunk.outbox.isShort();
  }

  @Override
  public boolean isFull() {
    return !closed && trunk.outbox.isFull();
  }

  @Override
  public boolean isNearlyClosed() {
    return trunk.outbox.isNearlyClosed();
  }

  /** The trunk's other links close with it. */
  @Override
  public void close() {
    if (!closed) {
      closed = true;
      trunk.closeLater(null);
    }
  }

  @Override
  public void refuse(Level needed) {
    trunk.admitOnly(needed);
    fail(
        "it runs release %s, and the cluster has been finalized at level %d; upgrade it"
            .formatted(peerRelease().version(), needed.number()));
  }

  void fail(String reason) {
    closed = true;
    trunk.closeLater(reason);
  }

  boolean isClosed() {
    return closed;
  }

  private void endFrame() {
    batch.endFrame();
    if (closed) {
      batch.truncate(frameStart);
    } else if (batch.size() >= BATCH_BYTES) {
      flush();
    }
  }

  void flush() {
    if (batch.size() > 0) {
      trunk.send(number, batch, hurried);
      hurried = false;
      if (batch.size() > 4 * BATCH_BYTES) {
        batch = new Encoder();
      }
      batch.clear();
    }
  }
}
