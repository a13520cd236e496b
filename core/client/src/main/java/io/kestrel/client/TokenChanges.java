package io.kestrel.client;

import io.kestrel.protocol.AccessToken;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.TokenList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Creates or revokes one token, from level 7 on. Each is answered with {@link Answer.Done}, and may
 * be repeated.
 */
public final class TokenChanges {
  private static final int MAX_RACES = 32;

  private final NodeClient client;

  public TokenChanges(NodeClient client) {
    this.client = client;
  }

  /** CONFLICT means that another token has its name, or that there is no room. */
  public void create(AccessToken token, Consumer<Answer> done) {
    change(token, true, 0, done);
  }

  public void revoke(AccessToken token, Consumer<Answer> done) {
    change(token, false, 0, done);
  }

  private void change(AccessToken token, boolean wanted, int races, Consumer<Answer> done) {
    client.call(
        new Maintenance.GetTokens(true),
        client.nowNanos(),
        read -> {
          if (!(read instanceof Answer.Tokens(TokenList list, _))) {
            // The conflict may have been with a copy of our own call.
            done.accept(races == 0 ? read : Refusal.FATE_UNKNOWN.answer());
          } else if (list.tokens().contains(token) == wanted) {
            done.accept(Answer.DONE);
          } else if (wanted && !hasRoom(list, token)) {
            done.accept(Refusal.CONFLICT.answer());
          } else if (races == MAX_RACES) {
            done.accept(Refusal.BUSY.answer());
          } else {
            replace(toggled(list, token), done, () -> change(token, wanted, races + 1, done));
          }
        });
  }

  private void replace(TokenList next, Consumer<Answer> done, Runnable again) {
    client.call(
        new Maintenance.ReplaceTokens(next),
        client.nowNanos(),
        answer -> {
          if (Refusal.CONFLICT.matches(answer)) {
            again.run();
          } else {
            done.accept(answer);
          }
        });
  }

  private static boolean hasRoom(TokenList list, AccessToken token) {
    return list.named(token.name()).isEmpty() && list.tokens().size() < AccessToken.MAX_TOKENS;
  }

  private static TokenList toggled(TokenList list, AccessToken token) {
    List<AccessToken> tokens = new ArrayList<>(list.tokens());
    if (!tokens.remove(token)) {
      tokens.add(token);
    }
    return new TokenList(list.version() + 1, tokens);
  }
}
