package io.kestrel.admin.access;

import io.kestrel.agent.settings.AddressRange;
import io.kestrel.api.ApiException;
import io.kestrel.api.Fields;
import io.kestrel.protocol.AccessToken;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.StaticAddress;
import io.kestrel.protocol.Subscriber;
import java.math.BigInteger;
import java.net.InetAddress;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a tenant may give its subscribers, of all that they share with others.
 *
 * @param texts each is KIND:VALUE, KIND:* or *
 */
public record Grants(List<String> texts) {
  /** What is shared. */
  public enum Kind {
    MSISDN,
    ICCID,
    ADDRESS,
    PROFILE,
    APN,
    AGREEMENT,
    /** Each different one takes a place among a partition's plans. */
    RATE;

    private String word() {
      return name().toLowerCase(Locale.ROOT);
    }

    private Predicate<String> parse(String granted) {
      return switch (this) {
        case MSISDN, ICCID -> beginsWith(digits(granted));
        case ADDRESS -> liesIn(granted);
        case PROFILE, AGREEMENT -> Fields.name("a name", granted)::equals;
        case APN -> Fields.apn(granted)::equals;
        case RATE -> new BigInteger(digits(granted)).toString()::equals;
      };
    }

    private Stream<String> added(Subscriber wanted, @Nullable Subscriber stored) {
      List<?> held = stored == null ? List.of() : of(stored).toList();
      return of(wanted)
          .filter(value -> !held.contains(value))
          .map(value ->
              switch (value) {
                case StaticAddress onApn -> onApn.address();
                case Rate rate -> rate.bits();
                default -> value.toString();
              });
    }

    /** The same address on another APN is another one. */
    private Stream<?> of(Subscriber subscriber) {
      return switch (this) {
        case MSISDN ->
            Stream.of(subscriber.msisdn()).filter(it -> it != Digits.NONE).map(Digits::unpack);
        case ICCID ->
            Stream.of(subscriber.attributes().text(Attribute.ICCID)).filter(it -> !it.isEmpty());
        case ADDRESS -> subscriber.staticAddresses().stream();
        case PROFILE -> namedBy(subscriber, Item.Kind.PROFILE);
        case APN -> namedBy(subscriber, Item.Kind.APN);
        case AGREEMENT ->
            subscriber.attributes().text(Attribute.ROAMING).equals("true")
                ? Stream.of(AccessToken.ANY) // It allows more than any agreement.
                : namedBy(subscriber, Item.Kind.AGREEMENT);
        case RATE ->
            Stream.of(Attribute.UPLINK, Attribute.DOWNLINK)
                .map(way -> new Rate(way, subscriber.attributes().text(way)))
                .filter(it -> !it.bits().isEmpty());
      };
    }
  }

  private record Rate(Attribute direction, String bits) {}

  private record Grant(Kind kind, Predicate<String> covers) {}

  /** Refuses texts that are no grants. */
  void check() {
    var _ = Fields.within("grants", () -> texts.stream().flatMap(Grants::parse).toList());
  }

  public boolean allow(Kind kind, String value) {
    return texts.stream()
        .flatMap(Grants::parse)
        .anyMatch(grant -> grant.kind == kind && grant.covers.test(value));
  }

  /**
   * What the subscriber has already needs no grant. But a SIM without service may be on the default
   * profile though nobody chose that, as after a swap.
   */
  public void require(Subscriber wanted, @Nullable Subscriber stored) {
    String usual = Profile.DEFAULT.name();
    if (stored != null
        && !stored.status().hasService()
        && wanted.status().hasService()
        && wanted.profile().equals(usual)
        && !allow(Kind.PROFILE, usual)) {
      throw new ApiException(
          ApiException.FORBIDDEN,
          "this token has no grant for the profile default, which this SIM is on: give a profile");
    }
    for (Kind kind : Kind.values()) {
      if (!kind.added(wanted, stored).allMatch(value -> allow(kind, value))) {
        throw new ApiException(
            ApiException.FORBIDDEN, "this token has no grant for that " + kind.word());
      }
    }
  }

  private static Stream<Grant> parse(String text) {
    if (text.equals(AccessToken.ANY)) {
      return Arrays.stream(Kind.values()).map(kind -> new Grant(kind, _ -> true));
    }
    for (Kind kind : Kind.values()) {
      if (text.startsWith(kind.word() + ":")) {
        String granted = text.substring(kind.word().length() + 1);
        return Stream.of(
            new Grant(kind, granted.equals(AccessToken.ANY) ? _ -> true : kind.parse(granted)));
      }
    }
    throw ApiException.invalid(
        "each must be * or begin with msisdn:, iccid:, address:, profile:, apn:, agreement: or rate:");
  }

  private static Stream<String> namedBy(Subscriber subscriber, Item.Kind kind) {
    return subscriber.plan().references().stream()
        .filter(item -> item.kind() == kind)
        .map(Item.Ref::name);
  }

  private static Predicate<String> beginsWith(String prefix) {
    return value -> value.startsWith(prefix);
  }

  private static String digits(String text) {
    if (!text.matches("[0-9]{1,20}")) {
      throw ApiException.invalid("a prefix or rate must be 1 to 20 digits");
    }
    return text;
  }

  private static Predicate<String> liesIn(String text) {
    AddressRange range;
    try {
      range = AddressRange.parse(text);
    } catch (IllegalArgumentException _) {
      throw ApiException.invalid("an address must be one, or a range such as 192.0.2.0/24");
    }
    return value -> range.contains(InetAddress.ofLiteral(value).getAddress());
  }
}
