package io.kestrel.aka;

/**
 * The layout of an authentication vector, and of the data of a resynchronisation.
 *
 * <pre>
 * vector:  RAND 16 | XRES 8 | SQN xor AK 6 | AMF 2 | MAC-A 8 | KASME 32, or CK 16 and IK 16
 * for 5G:  RAND 16 | zeros 8 | SQN xor AK 6 | AMF 2 | MAC-A 8 | KAUSF 32 | XRES* 16
 * resync:  RAND 16 | SQN_MS xor AK* 6 | MAC-S 8
 * </pre>
 */
public final class Vector {
  public static final int XRES = 16;
  public static final int AUTN = 24;
  public static final int MAC_A = 32;
  public static final int KEYS = 40;
  public static final int BYTES = 72;
  public static final int SQN_BYTES = 6;

  public static final int XRES_STAR = 72;
  public static final int FIVE_G_BYTES = 88;

  public static final int AUTS = 16;
  public static final int MAC_S = 22;
  public static final int RESYNCHRONISATION_BYTES = 30;

  /**
   * Set in the AMF of vectors for E-UTRAN, 5G and EAP-AKA' alone (TS 33.401 6.1.2, TS 33.402 6.2).
   */
  public static final int SEPARATION_BIT = 0x8000;

  /** MAC-S is computed over this, whatever the AUTN had (TS 33.102 clause 6.3.3). */
  public static final int RESYNCHRONISATION_AMF = 0;

  private Vector() {}
}
