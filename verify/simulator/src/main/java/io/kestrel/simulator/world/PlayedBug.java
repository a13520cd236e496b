package io.kestrel.simulator.world;

/** What the simulator throws into the product's code, as a bug there would. */
public final class PlayedBug extends RuntimeException {
  private static final long serialVersionUID = 1;

  public PlayedBug(String where) {
    super(where);
  }
}
