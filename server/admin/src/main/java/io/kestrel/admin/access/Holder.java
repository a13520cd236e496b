package io.kestrel.admin.access;

import static java.util.Objects.requireNonNull;

import io.javalin.http.Context;
import io.kestrel.api.ApiException;
import io.kestrel.protocol.AccessToken;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.ImsData;
import io.kestrel.protocol.ImsiRange;
import io.kestrel.protocol.TokenList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Whose token a request has.
 *
 * @param role as openapi.yaml names it
 * @param imsis those of a tenant; none stands for all
 * @param stored null for a token in a file
 */
public record Holder(
    String name,
    String role,
    List<ImsiRange> imsis,
    long expiresMillis,
    Grants grants,
    @Nullable AccessToken stored) {
  static final long NEVER = Long.MAX_VALUE;
  private static final String ATTRIBUTE = "holder";

  /** That of a request which has been admitted. */
  public static Holder of(Context http) {
    return requireNonNull(ifAny(http));
  }

  static Holder of(Token inFile) {
    String role = inFile.mayWrite() ? AccessToken.Role.OPERATOR.word() : "read-only";
    return new Holder(
        inFile.name(), role, List.of(), NEVER, new Grants(AccessToken.ALL_GRANTS), null);
  }

  static Holder of(AccessToken token) {
    return new Holder(
        token.name(),
        token.role().word(),
        token.imsis(),
        token.expiresMillis(),
        new Grants(token.grants()),
        token);
  }

  boolean isValidBy(TokenList list) {
    return stored == null || list.tokens().contains(stored);
  }

  static @Nullable Holder ifAny(Context http) {
    return http.attribute(ATTRIBUTE);
  }

  void attachTo(Context http) {
    http.attribute(ATTRIBUTE, this);
  }

  public boolean is(AccessToken.Role other) {
    return role.equals(other.word());
  }

  public boolean isTenant() {
    return !imsis.isEmpty();
  }

  public boolean sees(long imsi) {
    return !isTenant() || ImsiRange.anyHas(imsis, imsi);
  }

  public void requireOwn(long imsi) {
    if (!sees(imsi)) {
      throw new ApiException(
          ApiException.FORBIDDEN, Digits.unpack(imsi) + " is outside this token's IMSI prefixes");
    }
  }

  /** Servers and what they subscribe to fill tables that all tenants share. */
  public void requireOwn(@Nullable ImsData ims) {
    if (isTenant()
        && ims != null
        && (ims.registration() != null
            || !ims.nodes().isEmpty()
            || !ims.subscriptions().isEmpty())) {
      throw new ApiException(
          ApiException.FORBIDDEN,
          "a token with IMSI prefixes may not write ims.subscriptions, ims.registration or ims.servingNodes");
    }
  }

  /** For the answer to a write: a tenant must not learn which stranger has a number. */
  public void hideStranger(Answer answer) {
    if (answer instanceof Answer.Claim taken && !sees(taken.imsi())) {
      throw new ApiException(
          ApiException.CONFLICT,
          (taken.address() == null ? "the msisdn" : "a static address")
              + " belongs to another subscriber");
    }
  }

  public ApiException mayNot(String what) {
    return new ApiException(
        ApiException.FORBIDDEN, "this token's role is " + role + ", which may not " + what);
  }
}
