package io.kestrel.node;

import io.kestrel.codec.FatalException;

/** The cluster has gone on without this node's data, so this process must stop. */
public final class SupersededException extends FatalException {
  private static final long serialVersionUID = 1;

  private final boolean waived;

  private SupersededException(String message, boolean waived) {
    super(message);
    this.waived = waived;
  }

  /**
   * Whether the operator gave this data up, rather than another process or cluster having its
   * place.
   */
  public boolean isWaived() {
    return waived;
  }

  static SupersededException byWaiver(int partition) {
    return new SupersededException(
        "this node was waived (partition "
            + partition
            + "), and its data folder may hold acknowledged changes that the other sites lack; keep"
            + " it: while both other sites serve, move it aside and start again with an empty one",
        true);
  }

  static SupersededException byLostHistory(int partition) {
    return new SupersededException(
        "this data folder holds acknowledged changes that the other sites lack (partition "
            + partition
            + "), since they went on from a disk that was old or lost; keep it: while both other"
            + " sites serve, move it aside and start again with an empty one",
        true);
  }

  static SupersededException byProcess(int partition) {
    return new SupersededException(
        "another process has taken this node's place (partition "
            + partition
            + "); if a node was added meanwhile, start this one with the new cluster file, and"
            + " otherwise leave it stopped, or stop the other and empty this data folder",
        false);
  }

  public static SupersededException byReplacement() {
    return new SupersededException(
        "another process's cluster file says that this node's host has been replaced; leave this"
            + " one stopped or, if it is the replacement, start it with that file",
        false);
  }

  static SupersededException byFounding(int partition) {
    return new SupersededException(
        "this data folder and the other two sites come from different uses of --create (partition "
            + partition
            + "); if theirs is the cluster that you want, move this folder aside and start again",
        false);
  }
}
