package io.kestrel.simulator.model;

/** The widest search found no explanation, and could not rule one out. The run has not passed. */
public final class Undecided extends RuntimeException {
  private static final long serialVersionUID = 1;

  Undecided(String what, int width) {
    super("none of the %d likeliest states explains %s, and there are more".formatted(width, what));
  }
}
