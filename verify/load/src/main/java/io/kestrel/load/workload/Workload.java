package io.kestrel.load.workload;

/** Starts the requests of one pool. */
public interface Workload {
  /** Starts what has become due. While it is not active, nothing new becomes due. */
  void turn(boolean active);

  /** Whether it will start nothing more by itself, apart from Diameter requests under way. */
  default boolean isIdle() {
    return true;
  }

  /** How many of the pool's subscribers, from the first on, it may have changed. */
  int touched();

  default void close() {}
}
