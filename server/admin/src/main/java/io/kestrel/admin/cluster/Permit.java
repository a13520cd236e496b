package io.kestrel.admin.cluster;

import static java.util.Objects.requireNonNull;

import io.javalin.http.Context;
import java.util.function.Consumer;

/** A request's right to go on, which ends with its token. */
public interface Permit {
  static Permit of(Context http) {
    return requireNonNull(http.attribute(Permit.class.getName()));
  }

  /** Metrics and probes need no token. */
  static void requireIfAny(Context http) {
    if (http.attribute(Permit.class.getName()) instanceof Permit permit) {
      permit.require();
    }
  }

  default void attachTo(Context http) {
    http.attribute(Permit.class.getName(), this);
  }

  /** Throws the request's refusal unless it still holds. For the request's own thread. */
  void require();

  /** Finds out whether it still holds. For the reactor's thread. */
  void confirm(Consumer<Boolean> holds);
}
