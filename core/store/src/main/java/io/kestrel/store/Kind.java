package io.kestrel.store;

/** What a file holds. The order is part of the format. */
enum Kind {
  IDENTITY("identity-"),
  SEGMENT("log-"),
  SNAPSHOT("snapshot-"),
  RECEIPT("receipt-"),
  SPOOL("spool-");

  private final String prefix;

  Kind(String prefix) {
    this.prefix = prefix;
  }

  /** Whether the name is that of a segment or a snapshot. */
  static boolean isEncrypted(String name) {
    return SEGMENT.names(name) || SNAPSHOT.names(name);
  }

  /** Names sort as their subjects do. */
  String fileName(long subject) {
    String digits = Long.toString(subject);
    return prefix + "0".repeat(Math.max(0, 10 - digits.length())) + digits;
  }

  boolean names(String name) {
    return name.startsWith(prefix)
        && name.chars().skip(prefix.length()).allMatch(Character::isDigit);
  }
}
