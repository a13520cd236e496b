package io.kestrel.protocol;

import io.kestrel.codec.Encodable;
import io.kestrel.codec.Link;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The parcels between agents that one thread has yet to send. They wait here, in order, and join a
 * link only while its own queue is short. So a burst of them is not lost, and delays no call.
 */
public final class ParcelQueues {
  private static final int MAX_BYTES_A_LINK = 24 << 20;
  private static final int MAX_BYTES = 96 << 20;

  private record Waiting(Encodable message, int bytes) {}

  private static final class Backlog {
    final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
    int bytes;
  }

  private final Map<Link, Backlog> backlogs = new LinkedHashMap<>();
  private int allBytes;

  /** New work gets half of the room, so that what is under way can end. */
  public boolean hasRoom(Link link, boolean newWork) {
    Backlog backlog = backlogs.get(link);
    int parts = newWork ? 2 : 1;
    return allBytes < MAX_BYTES / parts
        && (backlog == null || backlog.bytes < MAX_BYTES_A_LINK / parts);
  }

  public void send(Link link, Encodable message, int bytes) {
    if (!backlogs.containsKey(link) && link.hasSpareRoom()) {
      link.send(message);
      return;
    }
    Backlog backlog = backlogs.computeIfAbsent(link, _ -> new Backlog());
    backlog.waiting.add(new Waiting(message, bytes));
    backlog.bytes += bytes;
    allBytes += bytes;
  }

  public void onClose(Link link) {
    Backlog backlog = backlogs.remove(link);
    allBytes -= backlog == null ? 0 : backlog.bytes;
  }

  public void endTurn() {
    if (!backlogs.isEmpty()) {
      backlogs.forEach(this::drain);
      backlogs.values().removeIf(backlog -> backlog.waiting.isEmpty());
    }
  }

  private void drain(Link link, Backlog backlog) {
    while (!backlog.waiting.isEmpty() && link.hasSpareRoom()) {
      Waiting next = backlog.waiting.remove();
      backlog.bytes -= next.bytes;
      allBytes -= next.bytes;
      link.send(next.message);
    }
  }
}
