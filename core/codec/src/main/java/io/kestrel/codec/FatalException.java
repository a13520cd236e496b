package io.kestrel.codec;

/** A failure of what a whole process shares. No {@link Bulkhead} holds it. */
public class FatalException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  public FatalException(String message) {
    super(message);
  }

  public FatalException(String message, Throwable cause) {
    super(message, cause);
  }
}
