package io.kestrel.interop.rig;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Every message that any test's peer has received, as it was on the wire. */
public final class Recording {
  private static final Queue<byte[]> MESSAGES = new ConcurrentLinkedQueue<>();

  private Recording() {}

  public static List<byte[]> messages() {
    return List.copyOf(MESSAGES);
  }

  static void add(byte[] message) {
    MESSAGES.add(message);
  }
}
