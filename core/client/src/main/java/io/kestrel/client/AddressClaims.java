package io.kestrel.client;

import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.StaticAddress;
import java.util.List;
import java.util.function.Consumer;

/**
 * Claims a subscriber's static addresses one by one, as {@link Provisioning} claims its number. The
 * answer is {@link Answer.Done}, the {@link Answer.Claim} of another holder, or a transient
 * refusal.
 *
 * <p>A holder that shares an address joins its {@link FurtherHolders}, so that it is still found
 * once the others have given the address up.
 */
final class AddressClaims {
  private static final int MAX_RACES = 8;
  private static final int UNCLAIMED = 0;

  private final NodeClient client;
  private final long imsi;
  private final boolean mayShare;
  private final Consumer<Answer> done;
  private boolean takesOver = true;
  private int races;

  /** An address that it may share is left with its other holder's claim. */
  AddressClaims(NodeClient client, long imsi, boolean mayShare, Consumer<Answer> done) {
    this.client = client;
    this.imsi = imsi;
    this.mayShare = mayShare;
    this.done = done;
  }

  /** For the rows of a restore, which are sent together and would void each other's puts. */
  AddressClaims takingNone() {
    takesOver = false;
    return this;
  }

  void claim(List<StaticAddress> addresses) {
    races = 0;
    // Release 0.8.0 would take a disowned address for a number, and alert SMS centres.
    if (addresses.isEmpty() || !client.level().atLeast(Level.V8)) {
      done.accept(Answer.DONE);
    } else {
      claim(addresses.getFirst(), UNCLAIMED, () -> claim(addresses.subList(1, addresses.size())));
    }
  }

  private void claim(StaticAddress fixed, int takeOverVersion, Runnable next) {
    call(
        new Provision.ClaimNumber(fixed.key(), imsi, takeOverVersion),
        answer -> {
          var claim = (Answer.Claim) answer;
          if (claim.imsi() == imsi && (mayShare || claim.version() == 1)) {
            next.run();
          } else if (claim.imsi() == imsi) {
            furtherHolders(fixed, next).search();
          } else if (!takesOver) {
            furtherHolders(fixed, next).join();
          } else if (++races > MAX_RACES) {
            done.accept(Refusal.BUSY.answer());
          } else {
            takeOver(fixed, claim, next);
          }
        });
  }

  /** The first look spares a holder's version. The second follows any put that was on its way. */
  private void takeOver(StaticAddress fixed, Answer.Claim rival, Runnable next) {
    Runnable held =
        mayShare
            ? () -> furtherHolders(fixed, next).join()
            : () -> done.accept(new Answer.Claim(rival.imsi(), rival.version(), fixed));
    Runnable take = () -> look(fixed, rival, held, () -> claim(fixed, rival.version(), next));
    look(
        fixed,
        rival,
        held,
        () -> call(new Provision.Disown(rival.imsi(), fixed.key()), _ -> take.run()));
  }

  private FurtherHolders furtherHolders(StaticAddress fixed, Runnable next) {
    return new FurtherHolders(client, fixed, imsi, done, next);
  }

  private void look(StaticAddress fixed, Answer.Claim rival, Runnable held, Runnable free) {
    call(
        Provision.Get.beforeWrite(rival.imsi()),
        answer -> (FurtherHolders.shows(answer, fixed) ? held : free).run());
  }

  private void call(Request request, Consumer<Answer> served) {
    client.call(
        request,
        client.nowNanos(),
        answer -> (answer instanceof Answer.Refused ? done : served).accept(answer));
  }
}
