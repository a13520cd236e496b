package io.kestrel.protocol;

import java.util.Locale;

/** Where a SIM is in its life. Only an active one gets vectors or service. */
public enum SimStatus {
  ACTIVE,
  STOCK,

  /** It keeps its number and plan only until its successor has them. */
  SWAPPING,
  SWAPPED;

  public static SimStatus of(Attributes attributes) {
    return attributes.has(Attribute.STATUS)
        ? valueOf(attributes.text(Attribute.STATUS).toUpperCase(Locale.ROOT))
        : ACTIVE;
  }

  /** Whether its number and plan are a customer's. */
  public boolean hasService() {
    return this == ACTIVE || this == SWAPPING;
  }

  /** Its value as an {@link Attribute#STATUS}, which an active SIM lacks. */
  String value() {
    return this == ACTIVE ? "" : name().toLowerCase(Locale.ROOT);
  }
}
