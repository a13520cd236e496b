package io.kestrel.api;

import java.util.List;

/** The Diameter messages about one subscriber, with vectors and AUTS zeroed. */
public record Trace(List<Message> messages) {
  public static final int MAX_SECONDS = 3600;

  public record Message(long epochMillis, String peer, boolean inbound, byte[] diameter) {}
}
