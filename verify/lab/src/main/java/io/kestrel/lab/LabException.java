package io.kestrel.lab;

/** Something that the lab cannot do. The message is one line that says what to do about it. */
public final class LabException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public LabException(String message) {
    super(message);
  }
}
