package io.kestrel.agent;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Another HSS's requests that one thread has passed on, and may have to send again. A copy must not
 * follow a ULA which that HSS sent later, for the same phone and MME.
 */
final class OpenNotices {
  private record HeldUla(long subject, Runnable goOn) {}

  private final ArrayDeque<HeldUla> held = new ArrayDeque<>();
  private final Map<Long, List<Relayed>> bySubject = new HashMap<>();

  void add(Relayed notice) {
    bySubject.computeIfAbsent(notice.subject, _ -> new ArrayList<>()).add(notice);
  }

  void remove(Relayed notice) {
    bySubject.computeIfPresent(
        notice.subject, (_, open) -> open.remove(notice) && open.isEmpty() ? null : open);
  }

  boolean has(long subject) {
    return !bySubject.isEmpty() && bySubject.containsKey(subject);
  }

  /** Runs {@code goOn} once no other agent can still send one of the subject's notices. */
  void onUla(long subject, Runnable goOn) {
    of(subject).forEach(notice -> notice.overtaken = true);
    held.add(new HeldUla(subject, goOn));
    releaseUlas();
  }

  void releaseUlas() {
    for (int left = held.size(); left > 0 && !held.isEmpty(); left--) {
      HeldUla ula = held.remove();
      if (of(ula.subject).stream().anyMatch(notice -> notice.inTransit)) {
        held.add(ula);
      } else {
        ula.goOn.run();
      }
    }
  }

  private List<Relayed> of(long subject) {
    return bySubject.getOrDefault(subject, List.of());
  }
}
