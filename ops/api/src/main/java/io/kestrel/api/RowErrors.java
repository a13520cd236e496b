package io.kestrel.api;

import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.StaticAddress;
import java.util.Arrays;

/** Why a well-formed write is refused, in the same words from the cluster and from a dry run. */
public final class RowErrors {
  public static final String UNKNOWN_PROFILE = "no such profile";
  public static final String NUMBER_TAKEN = "the msisdn belongs to ";
  public static final String KEYS_MISSING = "a new subscriber needs k, and op or opc";
  public static final String SET_ASIDE =
      "a bug has set aside this subscriber, its number, or the number's holder: see 'hss partition faults'";
  public static final String NO_SWAP = "status becomes swapping only by a swap";

  private RowErrors() {}

  public static String lacks(Item.Ref item) {
    Item.Ref shown = item.kind().named(Json.printable(item.name()));
    return Arrays.stream(Attribute.values())
        .filter(each -> each.syntax.names() == item.kind())
        .findFirst()
        .map(each -> each.field + " names the " + shown + ", which the catalogue lacks")
        .orElse(UNKNOWN_PROFILE);
  }

  public static String numberTaken(long holderImsi) {
    return NUMBER_TAKEN + Digits.unpack(holderImsi);
  }

  public static String addressTaken(StaticAddress fixed, long holderImsi) {
    return "the static address %s on APN %s belongs to %s"
        .formatted(fixed.address(), fixed.apn(), Digits.unpack(holderImsi));
  }

  /** A refusal tells nothing of an earlier attempt whose fate is unknown. */
  public static String afterDoubt(String refusal) {
    return "the row may have been stored, but its repeat was refused: "
        + refusal.replaceFirst("^not stored(, since|:) ", "");
  }

  public static String otherKeys(long imsi) {
    return Digits.unpack(imsi) + " has other keys, from an earlier row or import, and keeps them";
  }
}
