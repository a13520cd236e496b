package io.kestrel.agent;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Which relays to try first for a request that names a host. All threads share it. */
final class LastRelays {
  private static final int MAX_HOSTS = 4096;

  /**
   * What is known of one host and application. A host may use another relay for each.
   *
   * @param heardBy the key of the relay that last carried it, or 0 if any has failed since
   */
  record Word(long heardBy, Set<Long> failed) {
    static final Word NONE = new Word(0, Set.of());

    boolean favours(long relayKey) {
      return heardBy == 0 ? !failed.contains(relayKey) : relayKey == heardBy;
    }

    /** Once every relay has failed, they take turns again. */
    private Word afterFailure(long relayKey) {
      Set<Long> all = new HashSet<>(failed.contains(relayKey) ? Set.of() : failed);
      all.add(relayKey);
      return new Word(0, Set.copyOf(all));
    }
  }

  private final Map<Long, Word> words = new ConcurrentHashMap<>();

  Word of(long hostKey, int application) {
    return words.getOrDefault(hostKey + application, Word.NONE);
  }

  void onHeard(long hostKey, int application, long relayKey) {
    if (of(hostKey, application).heardBy != relayKey) {
      put(hostKey, application, new Word(relayKey, Set.of()));
    }
  }

  void onFailed(long hostKey, int application, long relayKey) {
    put(hostKey, application, of(hostKey, application).afterFailure(relayKey));
  }

  private void put(long hostKey, int application, Word word) {
    if (words.size() >= MAX_HOSTS) {
      words.clear();
    }
    words.put(hostKey + application, word);
  }
}
