package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** All the cluster's tokens. Each change raises the version by one. */
public record TokenList(long version, List<AccessToken> tokens) implements Encodable {
  public static final TokenList NONE = new TokenList(0, List.of());

  private static final long LOST_VERSIONS = 1L << 32;

  public Optional<AccessToken> withHash(String hash) {
    return tokens.stream().filter(token -> token.hash().equals(hash)).findAny();
  }

  public Optional<AccessToken> named(String name) {
    return tokens.stream().filter(token -> token.name().equals(name)).findAny();
  }

  /** The token, those that it has created, and theirs in turn. A maker comes before its tokens. */
  public List<AccessToken> lineOf(AccessToken first) {
    List<AccessToken> line = new ArrayList<>();
    for (AccessToken token : tokens) {
      if (token.equals(first)
          || line.stream().anyMatch(each -> each.name().equals(token.maker()))) {
        line.add(token);
      }
    }
    return line;
  }

  /** Any token's revocation may have been lost. The version passes those that were lost too. */
  public TokenList afterLoss() {
    return new TokenList(version + LOST_VERSIONS, tokens.stream().map(AccessToken::ended).toList());
  }

  public Level level() {
    return tokens.stream().map(AccessToken::level).max(Comparator.naturalOrder()).orElse(Level.V7);
  }

  /** Whether the cluster can hold it, and one message too. */
  public boolean fits() {
    return tokens.size() <= AccessToken.MAX_TOKENS
        && Encoder.bytesOf(this).length <= Item.MAX_BYTES;
  }

  public TokenList with(AccessToken token) {
    return new TokenList(version + 1, Stream.concat(tokens.stream(), Stream.of(token)).toList());
  }

  public TokenList withoutLineOf(AccessToken first) {
    List<AccessToken> line = lineOf(first);
    return new TokenList(
        version + 1, tokens.stream().filter(each -> !line.contains(each)).toList());
  }

  public static TokenList decode(Decoder in) {
    return new TokenList(in.getLong(), in.getAll(AccessToken::decode));
  }

  @Override
  public void encode(Encoder out) {
    out.putLong(version).putAll(tokens, out::put);
  }
}
