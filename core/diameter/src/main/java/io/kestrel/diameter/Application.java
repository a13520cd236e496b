package io.kestrel.diameter;

import org.jspecify.annotations.Nullable;

/** The Diameter applications that we speak. */
public enum Application {
  BASE(0),
  S6A(16777251),
  S6C(16777312);

  private final int id;

  Application(int id) {
    this.id = id;
  }

  public int id() {
    return id;
  }

  public static @Nullable Application find(int id) {
    return id == S6A.id ? S6A : id == S6C.id ? S6C : id == BASE.id ? BASE : null;
  }
}
