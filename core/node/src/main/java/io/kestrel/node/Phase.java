package io.kestrel.node;

/**
 * The life of a {@link Partition} in one process. It passes through these in order, and may skip
 * any.
 */
enum Phase {
  /** Its disk cannot be trusted, until it has caught up and its lane has a new epoch. */
  RECOVERING,
  RUNNING,
  /** Another replica has its place at this site. It retires at the next tick. */
  SUPERSEDED,
  /** Only its state is left, for checkpoints and for a return. */
  RETIRED,
  CLOSED
}
