package io.kestrel.protocol;

/** The work that a slow node gives up. Each step includes those before it. */
public enum Relief {
  NONE(0, "nothing"),
  OWNERSHIP(1, "ownership"),
  PEERS(2, "ownership and Diameter peers"),
  PARTITIONS(3, "ownership, Diameter peers and partitions");

  private final int step;
  private final String work;

  Relief(int step, String work) {
    this.step = step;
    this.work = work;
  }

  /** What the metrics call it. */
  public int step() {
    return step;
  }

  public String work() {
    return work;
  }

  public boolean includes(Relief other) {
    return step >= other.step;
  }
}
