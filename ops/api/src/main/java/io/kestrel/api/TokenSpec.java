package io.kestrel.api;

import static java.util.Objects.requireNonNullElse;

import io.kestrel.codec.Level;
import io.kestrel.protocol.AccessToken;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.ImsiRange;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The body that creates a token.
 *
 * @param imsiPrefixes those of a tenant; absent for all subscribers
 * @param grants what a tenant may give its subscribers; absent for nothing
 */
public record TokenSpec(
    @Nullable String name,
    @Nullable String role,
    @Nullable String expires,
    @Nullable List<String> imsiPrefixes,
    @Nullable List<String> grants) {
  public static final String PATH = "/v1/tokens";

  /**
   * The answer to a revocation.
   *
   * @param alsoRevoked the tokens that it had created, and theirs; absent from an agent of 0.8.0
   */
  public record Revoked(String revoked, @Nullable List<String> alsoRevoked) {}

  /**
   * A token as the API shows it.
   *
   * @param grants only for a tenant
   * @param secret only in the answer that creates it
   */
  public record View(
      String name,
      String role,
      String expires,
      List<String> imsiPrefixes,
      @Nullable List<String> grants,
      String createdBy,
      @Nullable String secret) {
    public static View of(AccessToken token, @Nullable String secret) {
      return new View(
          token.name(),
          token.role().word(),
          Instant.ofEpochMilli(token.expiresMillis()).toString(),
          prefixesOf(token.imsis()),
          token.imsis().isEmpty() ? null : token.grants(),
          token.maker(),
          secret);
    }

    /** Keeps the secret out of logs. */
    @Override
    public String toString() {
      return name;
    }
  }

  /** All of the cluster's, in the order of their creation. */
  public record Listed(List<View> tokens) {}

  public static List<String> prefixesOf(List<ImsiRange> imsis) {
    return imsis.stream().map(range -> Digits.unpack(range.first())).toList();
  }

  public AccessToken toToken(String hash, String maker, Level level) {
    AccessToken.Role given = checkedRole();
    if (imsiPrefixes != null
        && given != AccessToken.Role.CARE
        && given != AccessToken.Role.PROVISIONING) {
      throw ApiException.invalid("only the roles care and provisioning take imsiPrefixes");
    }
    return new AccessToken(
        Fields.name("name", name), hash, given, imsis(), expiresMillis(), maker, grantsAt(level));
  }

  private List<String> grantsAt(Level level) {
    if (grants == null) {
      return imsiPrefixes != null && level.atLeast(Level.V8) ? List.of() : AccessToken.ALL_GRANTS;
    }
    if (imsiPrefixes == null) {
      throw ApiException.invalid("only a token with imsiPrefixes takes grants");
    }
    Fields.inRange("the number of grants", grants.size(), 0, AccessToken.MAX_GRANTS);
    return grants.stream().map(each -> requireNonNullElse(each, "")).distinct().toList();
  }

  private AccessToken.Role checkedRole() {
    return Arrays.stream(AccessToken.Role.values())
        .filter(each -> each.word().equalsIgnoreCase(role))
        .findAny()
        .orElseThrow(() ->
            ApiException.invalid(
                "role must be monitor, care, export, feed, provisioning, backup or operator"));
  }

  /** An empty list, as from an unset variable, must not stand for everybody. */
  private List<ImsiRange> imsis() {
    if (imsiPrefixes == null) {
      return List.of();
    }
    Fields.inRange("the number of imsiPrefixes", imsiPrefixes.size(), 1, AccessToken.MAX_PREFIXES);
    return imsiPrefixes.stream().map(Fields::imsiPrefix).distinct().toList();
  }

  private long expiresMillis() {
    try {
      return OffsetDateTime.parse(requireNonNullElse(expires, "")).toInstant().toEpochMilli();
    } catch (DateTimeException | ArithmeticException _) {
      throw ApiException.invalid(
          "expires must be a time with its zone, as in 2030-01-31T00:00:00Z");
    }
  }
}
