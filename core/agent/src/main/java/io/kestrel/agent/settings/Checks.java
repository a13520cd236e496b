package io.kestrel.agent.settings;

/** The checks that several settings share. */
final class Checks {
  private Checks() {}

  static void require(boolean holds, String remedy) {
    if (!holds) {
      throw new IllegalArgumentException(remedy);
    }
  }

  static void requireName(String name) {
    require(
        name.matches("[A-Za-z0-9_][A-Za-z0-9_.-]{0,254}"),
        "'" + name + "' is not a host or realm name");
  }
}
