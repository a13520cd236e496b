package io.kestrel.node;

/** Whether a copy of a partition is its site's replica. A checkpoint stores the ordinal. */
enum Dormancy {
  AWAKE,
  /** It has all the records of a replica that was about to drop itself. */
  HEIR,
  /** It may lack the replica's latest records, so nothing rests on it. */
  STANDBY,
  /** It was the replica, and is one of the {@link Retirees}. From level 8 on. */
  RETIRED,
  /** It has been dormant, and is asking for the replica's place. On disk from level 8 on. */
  WAKING
}
