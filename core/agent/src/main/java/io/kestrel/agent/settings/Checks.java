package io.kestrel.agent.settings;

import java.util.regex.Pattern;

/** The checks that several settings share. */
final class Checks {
  static final Pattern NAME = Pattern.compile("[A-Za-z0-9_][A-Za-z0-9_.-]{0,254}");

  private Checks() {}

  static void require(boolean holds, String remedy) {
    if (!holds) {
      throw new IllegalArgumentException(remedy);
    }
  }

  static void requirePlmn(String plmn) {
    require(plmn.matches("[0-9]{5,6}"), "give a PLMN as 5 or 6 digits, not '" + plmn + "'");
  }

  static void requireName(String name) {
    require(NAME.matcher(name).matches(), "'" + name + "' is not a host or realm name");
  }
}
