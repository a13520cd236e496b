package io.kestrel.raft;

import io.kestrel.codec.Decoder;

/** Whether a replica could be the owner. The order is on the wire. */
public enum Fitness {
  UNFIT,
  FIT,

  /** It can stand in for an owner that must go, but its disk would delay every site's changes. */
  SLOW;

  private static final Fitness[] ALL = values();

  static Fitness decode(Decoder in) {
    return in.getEnum(ALL);
  }
}
