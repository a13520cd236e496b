package io.kestrel.api;

import org.jspecify.annotations.Nullable;

/**
 * Tells a cluster from any other, even one that was founded from the same files.
 *
 * @param undos rises whenever some subscribers are about to be put back from a backup
 * @param restored whether a restore into this cluster has run to its end; null from release 0.9.0
 */
public record ClusterId(String id, int undos, @Nullable Boolean restored) {
  public static final String RESTORED_PATH = "/v1/cluster/restored";
  public static final String UNDOS_PATH = "/v1/cluster/undos";
  public static final String PATH = "/v1/cluster/id";
}
