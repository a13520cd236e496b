package io.kestrel.process;

import static java.util.stream.Collectors.toUnmodifiableSet;

import io.kestrel.node.KnownNode;
import io.kestrel.store.Folder;
import java.io.IOException;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The nodes that the cluster has had, in case it starts from an outdated cluster file. Each is an
 * empty file in the data folder, so there is nothing to damage.
 */
final class KnownNodes {
  private static final String PREFIX = "known-node-";
  private static final String EXCUSED = "-excused";
  private static final Pattern NAME =
      Pattern.compile(PREFIX + "([0-2])-([1-9]\\d{0,8})(" + EXCUSED + ")?");

  private final Folder folder;
  private Set<KnownNode> stored;
  private volatile Set<KnownNode> nodes;

  KnownNodes(Folder folder) throws IOException {
    this.folder = folder;
    stored =
        folder.list().stream()
            .map(NAME::matcher)
            .filter(Matcher::matches)
            .map(name ->
                new KnownNode(
                    Integer.parseInt(name.group(1)),
                    Integer.parseInt(name.group(2)),
                    name.group(3) != null))
            .collect(toUnmodifiableSet());
    nodes = stored;
  }

  Set<KnownNode> nodes() {
    return nodes;
  }

  /** Any thread may call this. The next {@link #store} writes them. */
  void set(Set<KnownNode> next) {
    nodes = next;
  }

  synchronized void store() throws IOException {
    Set<KnownNode> next = nodes;
    if (next.equals(stored)) {
      return;
    }
    for (KnownNode node : next) {
      folder.create(nameOf(node), 0).close();
    }
    for (KnownNode node : stored) {
      if (!next.contains(node)) {
        folder.delete(nameOf(node));
      }
    }
    folder.syncNames();
    stored = next;
  }

  private static String nameOf(KnownNode node) {
    return PREFIX + node.site() + "-" + node.id() + (node.excused() ? EXCUSED : "");
  }
}
