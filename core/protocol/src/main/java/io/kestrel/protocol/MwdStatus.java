package io.kestrel.protocol;

/** The bits of MWD-Status (TS 29.338 5.3.3.8). */
public final class MwdStatus {
  public static final int SC_ADDRESS_NOT_INCLUDED = 1;
  public static final int MNRF = 1 << 1;
  public static final int MCEF = 1 << 2;

  private MwdStatus() {}
}
