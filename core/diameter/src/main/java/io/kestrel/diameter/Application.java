package io.kestrel.diameter;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The Diameter applications that we speak. */
public enum Application {
  BASE(0, false),
  S6A(16777251, true),
  S6C(16777312, false),
  CX(16777216, true),
  SH(16777217, true),
  SLH(16777291, false),
  SWX(16777265, true);

  private static final Application[] ALL = values();

  private final int id;
  private final boolean doic;

  Application(int id, boolean doic) {
    this.id = id;
    this.doic = doic;
  }

  public int id() {
    return id;
  }

  /** Whether its specification lists the AVPs of overload control (RFC 7683). */
  public boolean hasDoic() {
    return doic;
  }

  /** Stands for it in a set that is an int. */
  public int bit() {
    return 1 << ordinal();
  }

  public static int bits(List<Application> applications) {
    return applications.stream().mapToInt(Application::bit).reduce(0, (one, other) -> one | other);
  }

  public static @Nullable Application find(int id) {
    for (Application application : ALL) {
      if (application.id == id) {
        return application;
      }
    }
    return null;
  }
}
