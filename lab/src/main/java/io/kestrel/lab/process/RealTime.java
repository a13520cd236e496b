package io.kestrel.lab.process;

import java.io.IOException;

/** Lets this process run as soon as it wakes, however busy the machine is. */
public final class RealTime {
  private RealTime() {}

  /**
   * Without the right to it, it only says so. All threads get it, or one could spin for long on
   * another that it keeps off their core.
   */
  public static void request() throws InterruptedException {
    String pid = "" + ProcessHandle.current().pid();
    try {
      new ProcessBuilder("chrt", "--rr", "--all-tasks", "--pid", "1", pid)
          .inheritIO()
          .start()
          .waitFor();
    } catch (IOException e) {
      System.err.println("no real-time priority: " + e.getMessage());
    }
  }
}
