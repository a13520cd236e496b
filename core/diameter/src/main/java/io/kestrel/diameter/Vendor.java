package io.kestrel.diameter;

/** Values of Vendor-Id. */
public final class Vendor {
  public static final int IETF = 0;
  public static final int TGPP = 10415;

  private Vendor() {}
}
