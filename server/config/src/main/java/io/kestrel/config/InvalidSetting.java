package io.kestrel.config;

import java.util.function.Supplier;

/** A bad value, found by a record's constructor. {@link YamlFile} adds the file and the line. */
final class InvalidSetting extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  /** The setting's path below the record that threw, as in {@code nodes/0/id}. */
  final String path;

  InvalidSetting(String path, String message) {
    super(message);
    this.path = path;
  }

  /** Runs another module's checks, and blames the setting at this path if they fail. */
  static <T> T at(String path, Supplier<T> checked) {
    try {
      return checked.get();
    } catch (IllegalArgumentException e) {
      String whole = e instanceof InvalidSetting inner ? path + "/" + inner.path : path;
      throw new InvalidSetting(whole, String.valueOf(e.getMessage()));
    }
  }

  static void require(boolean condition, String path, String message) {
    if (!condition) {
      throw new InvalidSetting(path, message);
    }
  }

  static void requireRange(String path, long value, long least, long most) {
    require(
        value >= least && value <= most,
        path,
        "use a number from " + least + " to " + most + ", not " + value);
  }
}
