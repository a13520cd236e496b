package io.kestrel.raft;

/** The very process that sent a message, which may not be the one that its site's go to. */
@FunctionalInterface
public interface Origin {
  void answer(int partition, Envelope envelope);
}
