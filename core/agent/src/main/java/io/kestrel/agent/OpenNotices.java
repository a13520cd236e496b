package io.kestrel.agent;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Another HSS's requests that one thread has passed on, and may have to send again. A copy must not
 * follow a ULA which that HSS sent later, for the same phone and MME.
 */
final class OpenNotices {
  private final Map<Long, List<Relayed>> bySubject = new HashMap<>();

  void add(Relayed notice) {
    bySubject.computeIfAbsent(notice.subject, _ -> new ArrayList<>()).add(notice);
  }

  void remove(Relayed notice) {
    bySubject.computeIfPresent(
        notice.subject, (_, open) -> open.remove(notice) && open.isEmpty() ? null : open);
  }

  void onUla(long subject) {
    if (!bySubject.isEmpty()) {
      bySubject.getOrDefault(subject, List.of()).forEach(notice -> notice.resends = 0);
    }
  }
}
