package io.kestrel.admin.access;

/**
 * A bearer token in one of the agent's own files.
 *
 * @param name who holds it, for the audit log
 */
public record Token(String name, String secret, boolean mayWrite) {
  /** Keeps the secret out of logs. */
  @Override
  public String toString() {
    return name;
  }
}
