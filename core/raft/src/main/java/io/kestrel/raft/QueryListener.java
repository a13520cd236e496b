package io.kestrel.raft;

/** Hears of reads that must see every change that was committed before they began. */
@FunctionalInterface
public interface QueryListener {
  /** Called once for each: either the state may be read now, or the owner was not reached. */
  void onDone(boolean current, Ticket ticket);

  /** It is about to be done, like {@link StateMachine#expect}. */
  default void expect(Ticket ticket) {}
}
