package io.kestrel.state.entry;

/**
 * A replica's knowledge of time. Only what it writes into an entry reaches the replicated state.
 */
public interface Dating {
  long nowNanos();

  /** Writes the {@link EntryTimes} of a command that this replica, as the owner, is appending. */
  void stamp(byte[] bytes, int commandOffset, long bornNanos);

  /**
   * Shows the times that an owner wrote, before their entry is applied. See {@link
   * Command#hasOwnDate}.
   */
  void learn(Applying entry, boolean hasOwnDate);
}
