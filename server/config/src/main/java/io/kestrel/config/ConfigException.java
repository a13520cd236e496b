package io.kestrel.config;

/** An operator's mistake. The message is one line that says where it is and what to do. */
public final class ConfigException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public ConfigException(String message) {
    super(message);
  }
}
