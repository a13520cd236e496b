package io.kestrel.codec;

/** Bytes that are not in the format that their reader expects. */
public final class MalformedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public MalformedException(String message) {
    super(message);
  }

  public static MalformedException unknown(String what, int tag) {
    return new MalformedException("unknown " + what + " " + tag);
  }
}
