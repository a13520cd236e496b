package io.kestrel.raft;

/** What is known of the disk from which a replica starts. */
public enum Start {
  /** The witness says that it holds all that it ever reported as durable. */
  VOUCHED,
  /** It is the replica's own, and shows no damage. But it may be an image of an earlier time. */
  REBOOTED,
  /** It is empty or damaged, or a copy of another disk. */
  DOUBTFUL
}
