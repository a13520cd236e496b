package io.kestrel.node;

/** The cluster has gone on without this node's data, so this process must stop. */
public final class SupersededException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private SupersededException(String message) {
    super(message);
  }

  static SupersededException byProcess(int partition) {
    return new SupersededException(
        "another process has taken this node's place (partition "
            + partition
            + "); leave this one stopped, or stop the other and empty this data folder");
  }

  static SupersededException byFounding(int partition) {
    return new SupersededException(
        "this data folder and the other two sites come from different uses of --create (partition "
            + partition
            + "); if theirs is the cluster that you want, move this folder aside and start again");
  }
}
