package io.kestrel.api;

/**
 * Tells a cluster from any other, even one that was founded from the same files.
 *
 * @param undos rises whenever some subscribers are about to be put back from a backup
 */
public record ClusterId(String id, int undos) {
  public static final String UNDOS_PATH = "/v1/cluster/undos";
  public static final String PATH = "/v1/cluster/id";
}
