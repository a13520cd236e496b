package io.kestrel.client;

import io.kestrel.protocol.AccessToken;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.TokenList;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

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

  /**
   * CONFLICT means that another token has its name, that there is no room, or that the list is no
   * longer one in which it may be created.
   */
  public void create(AccessToken token, Predicate<TokenList> allowed, Consumer<Answer> done) {
    change(
        list -> list.tokens().contains(token),
        list ->
            Optional.of(list.with(token))
                .filter(next ->
                    next.fits() && list.named(token.name()).isEmpty() && allowed.test(list)),
        0,
        done);
  }

  /** With it go the tokens that it has created, and theirs. */
  public void revoke(AccessToken token, Consumer<Answer> done) {
    change(
        list -> !list.tokens().contains(token),
        list -> Optional.of(list.withoutLineOf(token)),
        0,
        done);
  }

  private void change(
      Predicate<TokenList> isDone,
      Function<TokenList, Optional<TokenList>> edit,
      int races,
      Consumer<Answer> done) {
    client.call(
        new Maintenance.GetTokens(true),
        client.nowNanos(),
        read -> {
          if (!(read instanceof Answer.Tokens(TokenList list, _))) {
            // The conflict may have been with a copy of our own call.
            done.accept(races == 0 ? read : Refusal.FATE_UNKNOWN.answer());
          } else if (isDone.test(list)) {
            done.accept(Answer.DONE);
          } else if (races == MAX_RACES) {
            done.accept(Refusal.BUSY.answer());
          } else {
            edit.apply(list)
                .ifPresentOrElse(
                    next -> replace(next, done, () -> change(isDone, edit, races + 1, done)),
                    () -> done.accept(Refusal.CONFLICT.answer()));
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
}
