package io.kestrel.api;

/** Tells a cluster from any other, even one that was founded from the same files. */
public record ClusterId(String id) {
  public static final String PATH = "/v1/cluster/id";
}
