package io.kestrel.store;

import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Numbered sets of second names for a store's files, as they were before something was discarded
 * that may be the only copy. The store never reads them.
 */
public final class Aside {
  private static final Pattern PREFIX = Pattern.compile("^aside-(\\d{1,9})-");

  private Aside() {}

  /** The name that a file was written under. */
  static String originalName(String name) {
    return PREFIX.matcher(name).replaceFirst("");
  }

  public static List<String> list(Folder folder) throws IOException {
    return folder.list().stream().filter(name -> setOf(name) > 0).toList();
  }

  /** Takes every segment and snapshot, since none is of use alone. */
  static void keep(Folder folder) throws IOException {
    keep(folder, Kind::isEncrypted);
  }

  static void keep(Folder folder, Predicate<String> taken) throws IOException {
    List<String> names = folder.list();
    String prefix = "aside-" + (names.stream().mapToInt(Aside::setOf).max().orElse(0) + 1) + "-";
    for (String name : names) {
      if (taken.test(name)) {
        folder.link(name, prefix + name);
      }
    }
    folder.syncNames();
  }

  static void delete(Folder folder) throws IOException {
    for (String name : list(folder)) {
      folder.delete(name);
    }
    folder.syncNames();
  }

  private static int setOf(String name) {
    Matcher prefix = PREFIX.matcher(name);
    return prefix.find() ? Integer.parseInt(prefix.group(1)) : 0;
  }
}
