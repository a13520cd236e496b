package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import java.util.List;
import java.util.Optional;

/** All the cluster's tokens. Each change raises the version by one. */
public record TokenList(long version, List<AccessToken> tokens) implements Encodable {
  public static final TokenList NONE = new TokenList(0, List.of());

  public Optional<AccessToken> withHash(String hash) {
    return tokens.stream().filter(token -> token.hash().equals(hash)).findAny();
  }

  public Optional<AccessToken> named(String name) {
    return tokens.stream().filter(token -> token.name().equals(name)).findAny();
  }

  public static TokenList decode(Decoder in) {
    return new TokenList(in.getLong(), in.getAll(AccessToken::decode));
  }

  @Override
  public void encode(Encoder out) {
    out.putLong(version).putAll(tokens, out::put);
  }
}
