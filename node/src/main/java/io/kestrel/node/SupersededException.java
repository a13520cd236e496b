package io.kestrel.node;

/** Another process has recovered in this node's name, so this one must stop. */
public final class SupersededException extends RuntimeException {
  private static final long serialVersionUID = 1;

  SupersededException(int partition) {
    super(
        "another process has taken this node's place (partition "
            + partition
            + "); leave this one stopped, or stop the other and empty this data folder");
  }
}
