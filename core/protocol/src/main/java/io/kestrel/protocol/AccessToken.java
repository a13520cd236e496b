package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import java.util.List;
import java.util.Locale;

/**
 * A bearer token of the admin API, as the cluster stores it.
 *
 * @param hash of the secret, which nothing stores
 * @param imsis those of a tenant; none stands for all
 * @param maker the name of the token that created it
 * @param grants what a tenant may give its subscribers
 */
public record AccessToken(
    String name,
    String hash,
    Role role,
    List<ImsiRange> imsis,
    long expiresMillis,
    String maker,
    List<String> grants)
    implements Encodable {
  public static final String ANY = "*";

  /** Level 7 knows no other grants. */
  public static final List<String> ALL_GRANTS = List.of(ANY);

  /** The one partition that holds them. */
  public static final int PARTITION = 0;

  public static final int MAX_TOKENS = 400;
  public static final int MAX_PREFIXES = 16;
  public static final int MAX_GRANTS = 256;

  /** In the place of the name, which is never empty, it says that grants come first. */
  private static final String HAS_GRANTS = "";

  /** New roles go last. */
  public enum Role {
    MONITOR,
    CARE,
    PROVISIONING,
    BACKUP,
    OPERATOR,
    EXPORT,
    FEED;

    public String word() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public AccessToken(
      String name,
      String hash,
      Role role,
      List<ImsiRange> imsis,
      long expiresMillis,
      String maker) {
    this(name, hash, role, imsis, expiresMillis, maker, ALL_GRANTS);
  }

  public Level level() {
    if (role == Role.EXPORT || role == Role.FEED) {
      return Level.V9;
    }
    return grants.equals(ALL_GRANTS) ? Level.V7 : Level.V8;
  }

  /** No secret fits it, but the list still shows what it was for. */
  public AccessToken ended() {
    return new AccessToken(name, "", role, imsis, 0, maker, grants);
  }

  public static AccessToken decode(Decoder in) {
    String name = in.getString();
    List<String> grants = ALL_GRANTS;
    if (name.equals(HAS_GRANTS)) {
      grants = in.getAll(Decoder::getString);
      name = in.getString();
    }
    return new AccessToken(
        name,
        in.getString(),
        in.getEnum(Role.values()),
        in.getAll(ImsiRange::decode),
        in.getLong(),
        in.getString(),
        grants);
  }

  @Override
  public void encode(Encoder out) {
    if (!grants.equals(ALL_GRANTS)) {
      out.putString(HAS_GRANTS).putAll(grants, out::putString);
    }
    out.putString(name)
        .putString(hash)
        .putEnum(role)
        .putAll(imsis, out::put)
        .putLong(expiresMillis)
        .putString(maker);
  }
}
