package io.kestrel.process;

import io.kestrel.config.ConfigException;
import io.kestrel.config.Configuration;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Settings that a running process cannot follow. */
final class Restarts {
  private Restarts() {}

  static void refuseChange(
      String setting,
      Configuration running,
      Configuration next,
      Function<Configuration, @Nullable Object> value) {
    if (!Objects.equals(value.apply(running), value.apply(next))) {
      throw new ConfigException(
          "a change of " + setting + " needs a restart of " + running.self().name());
    }
  }
}
