package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import java.util.List;
import java.util.Locale;

/**
 * A bearer token of the admin API, as the cluster stores it.
 *
 * @param hash of the secret, which nothing stores
 * @param imsis those of a tenant; none stands for all
 * @param maker the name of the token that created it
 */
public record AccessToken(
    String name, String hash, Role role, List<ImsiRange> imsis, long expiresMillis, String maker)
    implements Encodable {
  /** The one partition that holds them. */
  public static final int PARTITION = 0;

  // With these limits, all tokens fit one message.
  public static final int MAX_TOKENS = 400;
  public static final int MAX_PREFIXES = 16;

  /** New roles go last. */
  public enum Role {
    MONITOR,
    CARE,
    PROVISIONING,
    BACKUP,
    OPERATOR;

    public String word() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public static AccessToken decode(Decoder in) {
    return new AccessToken(
        in.getString(),
        in.getString(),
        in.getEnum(Role.values()),
        in.getAll(ImsiRange::decode),
        in.getLong(),
        in.getString());
  }

  @Override
  public void encode(Encoder out) {
    out.putString(name)
        .putString(hash)
        .putEnum(role)
        .putAll(imsis, out::put)
        .putLong(expiresMillis)
        .putString(maker);
  }
}
