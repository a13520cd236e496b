package io.kestrel.state.tariff;

import io.kestrel.protocol.Apn;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Attributes;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.Profile;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Whom it concerns when one agreement takes the place of another. Either may be none. */
public final class AgreementChange {
  /** The {@link #reach} of a change that concerns every subscriber. */
  public static final long EVERYWHERE = -1;

  private static final long HOME = 1L << Long.SIZE - 1;

  /** The APNs that a network allowed, and allows. An empty list allows all. */
  private record Apns(List<String> before, List<String> after) {
    boolean loses(String apn) {
      return (before.isEmpty() || before.contains(apn)) && !after.isEmpty() && !after.contains(apn);
    }
  }

  private final Set<Apns> lists = new HashSet<>();
  private long reach;
  private boolean deniesMore;

  public AgreementChange(@Nullable SharedItem before, @Nullable SharedItem after) {
    compare(before, after, "", ~HOME);
    Stream.of(before, after)
        .filter(Objects::nonNull)
        .flatMap(agreement -> agreement.conditionsByPlmn().keySet().stream())
        .forEach(plmn -> compare(before, after, plmn, placeOf(true, (int) Digits.pack(plmn))));
  }

  /** One bit of 64. Networks share theirs, so a few roamers get an IDR that changes nothing. */
  public static long placeOf(boolean abroad, int visitedPlmn) {
    return abroad ? 1L << Math.floorMod(Hashes.mix(visitedPlmn), Long.SIZE - 1) : HOME;
  }

  /** The {@linkplain #placeOf places} whose conditions have changed. */
  public long reach() {
    return reach;
  }

  /** Whether some network may no longer serve a subscriber that it could. */
  public boolean deniesMore() {
    return deniesMore;
  }

  /** The Context-Identifiers of the APNs that some network no longer allows. */
  public List<Integer> lostContextsOf(Profile profile) {
    return profile.apns().stream()
        .filter(
            apn -> lists.stream().anyMatch(each -> each.loses(apn.name().toLowerCase(Locale.ROOT))))
        .map(Apn::contextId)
        .toList();
  }

  private void compare(
      @Nullable SharedItem before, @Nullable SharedItem after, String plmn, long places) {
    Attributes was = before == null ? Attributes.NONE : before.conditionsIn(plmn);
    Attributes is = after == null ? Attributes.NONE : after.conditionsIn(plmn);
    if (!was.equals(is)) {
      reach |= places;
      var apns = new Apns(was.list(Attribute.ALLOWED_APNS), is.list(Attribute.ALLOWED_APNS));
      lists.add(apns);
      deniesMore |=
          !was.has(Attribute.DENY) && (is.has(Attribute.DENY) || !apns.before.equals(apns.after));
    }
  }
}
