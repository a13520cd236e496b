package io.kestrel.raft;

/** A read that must see every change that was committed before it began. */
@FunctionalInterface
public interface Query {
  /** Called once: either the state may be read now, or the owner was not reached in time. */
  void onDone(boolean current);

  /** It is about to be done, like {@link StateMachine#expect}. */
  default void expect() {}
}
