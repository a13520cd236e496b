package io.kestrel.protocol;

import org.jspecify.annotations.Nullable;

/** The Diameter application of a {@link Notice}. Only a connection that offers it carries one. */
public enum NoticeApplication {
  S6A(ToNode.Reaches.NO_S6A),
  S6C(ToNode.Reaches.NO_S6C);

  private static final NoticeApplication[] ALL = values();

  /** The key by which {@link ToNode.Reaches} says that a connection does not offer it. */
  public final long absenceKey;

  NoticeApplication(long absenceKey) {
    this.absenceKey = absenceKey;
  }

  /** Null for the key of a host. */
  public static @Nullable NoticeApplication absentBy(long key) {
    for (NoticeApplication application : ALL) {
      if (application.absenceKey == key) {
        return application;
      }
    }
    return null;
  }
}
