package io.kestrel.simulator.faults;

/**
 * Ends a run in which the operator waived one site while data was missing at another. That is two
 * losses at once, after which no promise is left to check.
 */
public final class Forfeit extends RuntimeException {
  private static final long serialVersionUID = 1;

  Forfeit() {
    super(null, null, false, false);
  }
}
