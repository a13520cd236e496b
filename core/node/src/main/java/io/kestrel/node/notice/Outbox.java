package io.kestrel.node.notice;

import io.kestrel.node.link.Agents;
import io.kestrel.protocol.CopyOutcome;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.Notice;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The copies of the entry that is being applied. None leaves before its end, since it may yet
 * throw, and be set aside.
 */
final class Outbox {
  private static final int MOST_KEPT = 16;

  /** One that has no route ends unsent. The objects are used again. */
  static final class Copy {
    long id;
    long imsi;
    Agents.@Nullable Route route;
    @Nullable Host target;
    @Nullable Notice notice;
    CopyOutcome outcome = CopyOutcome.UNWRITTEN;
  }

  private final List<Copy> copies = new ArrayList<>();
  private int size;

  void add(long id, Agents.Route route, long imsi, Host target, Notice notice) {
    Copy copy = next(id, route);
    copy.imsi = imsi;
    copy.target = target;
    copy.notice = notice;
  }

  void addUnsent(long id, CopyOutcome outcome) {
    next(id, null).outcome = outcome;
  }

  void drain(Consumer<Copy> taker) {
    for (int i = 0; i < size; i++) {
      taker.accept(copies.get(i));
    }
    clear();
  }

  void clear() {
    if (size > MOST_KEPT) {
      copies.clear();
    }
    size = 0;
  }

  private Copy next(long id, Agents.@Nullable Route route) {
    if (size == copies.size()) {
      copies.add(new Copy());
    }
    Copy copy = copies.get(size++);
    copy.id = id;
    copy.route = route;
    return copy;
  }
}
