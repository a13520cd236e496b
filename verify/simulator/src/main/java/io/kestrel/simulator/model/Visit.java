package io.kestrel.simulator.model;

/**
 * Where and how a phone attaches, and what its MME says of texts.
 *
 * @param unplaced whether it is abroad, and its agent may be at level 6, which notes no network
 */
public record Visit(boolean abroad, boolean narrowband, Texts texts, boolean unplaced) {
  /** By SMS-Register-Request (TS 29.272 7.3.162). */
  public enum Texts {
    REQUIRED,
    DECLINED,
    UNSAID
  }

  public static final Visit USUAL = new Visit(false, false, Texts.REQUIRED, false);

  /** The bits of Access-Restriction-Data (TS 29.272 7.3.31) for wideband E-UTRAN and NB-IoT. */
  public static final int WIDEBAND_BARRED = 1 << 4;

  public static final int NARROWBAND_BARRED = 1 << 6;
}
