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

  public static String otherKeys(long imsi) {
    return Digits.unpack(imsi) + " has other keys, from an earlier row or import, and keeps them";
  }
}
