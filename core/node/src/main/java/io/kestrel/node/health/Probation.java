package io.kestrel.node.health;

/**
 * Lasts until a fault has stayed away for a term, which each relapse doubles. It counts windows.
 */
final class Probation {
  private static final int MAX_RELAPSES = 10;

  /** A day without one forgives the relapses. */
  private static final int FORGIVEN_WINDOWS = 86_400;

  private final int firstTermWindows;
  private int relapses;
  private int leftWindows;
  private long freeWindows = FORGIVEN_WINDOWS;

  Probation(int firstTermWindows) {
    this.firstTermWindows = firstTermWindows;
  }

  void begin() {
    relapses = freeWindows >= FORGIVEN_WINDOWS ? 0 : Math.min(relapses + 1, MAX_RELAPSES);
    leftWindows = termWindows();
    freeWindows = 0;
  }

  void onWindow(boolean faulty) {
    if (isOn()) {
      leftWindows = faulty ? termWindows() : leftWindows - 1;
    } else {
      freeWindows++;
    }
  }

  void end() {
    leftWindows = 0;
  }

  boolean isOn() {
    return leftWindows > 0;
  }

  int leftWindows() {
    return leftWindows;
  }

  int termWindows() {
    return firstTermWindows << relapses;
  }
}
