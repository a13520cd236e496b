package io.kestrel.store;

/** A sound file needs another master key or a newer release. Nothing on disk has been changed. */
public final class UnreadableException extends RuntimeException {
  private static final long serialVersionUID = 1;

  UnreadableException(String message) {
    super(message);
  }
}
