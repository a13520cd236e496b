package io.kestrel.protocol;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The application of a {@link Notice}. Only a connection that offers it carries one. */
public enum NoticeApplication {
  S6A(ToNode.Reaches.NO_S6A, true),
  S6C(ToNode.Reaches.NO_S6C, true),
  CX(ToNode.Reaches.CX, false),
  SH(ToNode.Reaches.SH, false),
  SWX(ToNode.Reaches.SWX, false),
  NUDM(ToNode.Reaches.NUDM, false);

  private static final NoticeApplication[] ALL = values();

  /** The key by which {@link ToNode.Reaches} says that a connection is not as assumed. */
  public final long exceptionKey;

  /** Whether a shard takes a connection to offer it, until it hears otherwise. */
  public final boolean assumed;

  NoticeApplication(long exceptionKey, boolean assumed) {
    this.exceptionKey = exceptionKey;
    this.assumed = assumed;
  }

  /** Its place in a set of bits. */
  public int bit() {
    return 1 << ordinal();
  }

  /** The bits of those that are {@link #assumed}. */
  public static int allAssumed() {
    return Arrays.stream(ALL).filter(each -> each.assumed).mapToInt(NoticeApplication::bit).sum();
  }

  /** Null for the key of a host. */
  public static @Nullable NoticeApplication exceptedBy(long key) {
    for (NoticeApplication application : ALL) {
      if (application.exceptionKey == key) {
        return application;
      }
    }
    return null;
  }
}
