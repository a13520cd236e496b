package io.kestrel.codec;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/**
 * The cluster's feature level, as one thread knows it. It only rises, and spreads like a Raft term.
 *
 * <p>A thread that rises closes its links to releases that lack the level, and announces the level
 * on all others. So it may write anything of its own level to any link: the reader has risen too by
 * the time that it reads it, and may pass it on in turn.
 */
public final class ClusterLevel {
  /** The first byte of an announcement, and of no other message on any link. */
  private static final byte TAG = (byte) 0xff;

  private record Announcement(Level level) implements Encodable {
    @Override
    public void encode(Encoder out) {
      out.putByte(TAG).putByte(level.number());
    }
  }

  private final List<Link> links = new ArrayList<>();
  private final Consumer<Level> onRise;
  private Level level = Level.OLDEST;

  /** {@code onRise} runs before anything of the new level can be read. */
  public ClusterLevel(Consumer<Level> onRise) {
    this.onRise = onRise;
  }

  public Level get() {
    return level;
  }

  public void raise(Level least) {
    if (!level.atLeast(least)) {
      level = least;
      links.forEach(this::announce);
      onRise.accept(level);
    }
  }

  /** Call it before anything else is sent on the link. */
  public void onOpen(Link link) {
    links.add(link);
    if (level != Level.OLDEST) {
      announce(link);
    }
  }

  /** Takes the message if it is an announcement, and returns whether it was. */
  public boolean onMessage(Decoder message) {
    if (message.remaining() == 0 || message.array()[message.position()] != TAG) {
      return false;
    }
    message.skip(1);
    raise(Level.of(message.getByte()));
    return true;
  }

  public void onClose(Link link) {
    links.remove(link);
  }

  public List<Link> links() {
    return Collections.unmodifiableList(links);
  }

  private void announce(Link link) {
    if (link.peerRelease().level().atLeast(level)) {
      link.send(new Announcement(level));
    } else {
      link.refuse(level);
    }
  }
}
