package io.kestrel.simulator.traffic;

import io.kestrel.codec.FatalException;

/** The cluster broke a promise, or made no progress when it had to. */
public final class Violation extends FatalException {
  private static final long serialVersionUID = 1;

  public Violation(String message) {
    super(message);
  }
}
