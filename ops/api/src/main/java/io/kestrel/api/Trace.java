package io.kestrel.api;

import static java.util.Objects.requireNonNullElse;

import java.util.List;

/** The messages about one subscriber, with vectors and AUTS zeroed. */
public record Trace(List<Message> messages) {
  public static final int MAX_SECONDS = 3600;

  /** One of its last two fields is empty. A message of 5G is written as HTTP/1.1. */
  public record Message(
      long epochMillis, String peer, boolean inbound, byte[] diameter, byte[] http) {
    public Message {
      http = requireNonNullElse(http, new byte[0]); // An older agent has no such field.
    }
  }
}
