package io.kestrel.process;

import static java.util.stream.Collectors.toUnmodifiableSet;

import io.kestrel.store.Folder;
import java.io.IOException;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The ids of the nodes that this one's site has had, in case it starts from an outdated cluster
 * file. Each is an empty file in the data folder, so there is nothing to damage.
 */
final class KnownNodes {
  private static final String PREFIX = "known-node-";
  private static final Pattern NAME = Pattern.compile(PREFIX + "([1-9]\\d{0,8})");

  private final Folder folder;
  private Set<Integer> stored;
  private volatile Set<Integer> ids;

  KnownNodes(Folder folder) throws IOException {
    this.folder = folder;
    stored =
        folder.list().stream()
            .map(NAME::matcher)
            .filter(Matcher::matches)
            .map(name -> Integer.valueOf(name.group(1)))
            .collect(toUnmodifiableSet());
    ids = stored;
  }

  Set<Integer> ids() {
    return ids;
  }

  /** Any thread may call this. The next {@link #store} writes them. */
  void set(Set<Integer> next) {
    ids = next;
  }

  synchronized void store() throws IOException {
    Set<Integer> next = ids;
    if (next.equals(stored)) {
      return;
    }
    for (int id : next) {
      folder.create(PREFIX + id, 0).close();
    }
    for (int id : stored) {
      if (!next.contains(id)) {
        folder.delete(PREFIX + id);
      }
    }
    folder.syncNames();
    stored = next;
  }
}
