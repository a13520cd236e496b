package io.kestrel.simulator.faults;

/**
 * Ends a run in which the operator waived one site while data was missing at another. That is two
 * losses at once, after which the only promise left is that the waived site keeps its data.
 */
public final class Forfeit extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int site;

  Forfeit(int site) {
    super(null, null, false, false);
    this.site = site;
  }

  /** The site that was waived. */
  public int site() {
    return site;
  }
}
