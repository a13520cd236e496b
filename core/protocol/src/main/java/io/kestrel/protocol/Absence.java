package io.kestrel.protocol;

/** Why a phone takes no text: values of Absent-User-Diagnostic-SM (TS 23.040 3.3.2). */
public final class Absence {
  public static final int DEREGISTERED = 3;
  public static final int PURGED = 4;

  /** No reason was given. All reasons are below it. */
  public static final int UNEXPLAINED = 0xff;

  private Absence() {}
}
