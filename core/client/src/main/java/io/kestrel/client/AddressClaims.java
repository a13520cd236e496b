package io.kestrel.client;

import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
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
 * <p>Holders that share an address claim further places for it, so that each is still found once
 * the others have given it up.
 */
final class AddressClaims {
  private static final int MAX_RACES = 8;
  private static final int UNCLAIMED = 0;

  /** Each holder tries them in turn, and 0.8.0 let any number of subscribers share an address. */
  private static final int PLACES = 4;

  private final NodeClient client;
  private final long imsi;
  private final boolean mayShare;
  private final Consumer<Answer> done;
  private int races;

  /** An address that it may share is left with its other holder's claim. */
  AddressClaims(NodeClient client, long imsi, boolean mayShare, Consumer<Answer> done) {
    this.client = client;
    this.imsi = imsi;
    this.mayShare = mayShare;
    this.done = done;
  }

  void claim(List<StaticAddress> addresses) {
    races = 0;
    // Release 0.8.0 would take a disowned address for a number, and alert SMS centres.
    if (addresses.isEmpty() || !client.level().atLeast(Level.V8)) {
      done.accept(Answer.DONE);
    } else {
      claim(
          addresses.getFirst(), 0, UNCLAIMED, () -> claim(addresses.subList(1, addresses.size())));
    }
  }

  private void claim(StaticAddress fixed, int place, int takeOverVersion, Runnable next) {
    call(
        new Provision.ClaimNumber(keyOf(fixed, place), imsi, takeOverVersion),
        answer -> {
          var claim = (Answer.Claim) answer;
          if (claim.imsi() == imsi && (mayShare || claim.version() == 1)) {
            next.run();
          } else if (claim.imsi() == imsi) {
            checkFrom(place + 1, fixed, next);
          } else if (++races > MAX_RACES + place) {
            done.accept(Refusal.BUSY.answer());
          } else {
            takeOver(fixed, place, claim, next);
          }
        });
  }

  /** The first look spares a holder's version. The second follows any put that was on its way. */
  private void takeOver(StaticAddress fixed, int place, Answer.Claim rival, Runnable next) {
    Runnable share = place + 1 < PLACES ? () -> claim(fixed, place + 1, UNCLAIMED, next) : next;
    Runnable held = mayShare ? share : () -> yieldTo(rival, fixed);
    Runnable take =
        () -> look(fixed, rival, held, () -> claim(fixed, place, rival.version(), next));
    look(
        fixed,
        rival,
        held,
        () -> call(new Provision.Disown(rival.imsi(), fixed.key()), _ -> take.run()));
  }

  /** Places are taken in order, and never freed. */
  private void checkFrom(int place, StaticAddress fixed, Runnable free) {
    call(
        new Request.FindNumber(keyOf(fixed, place), true),
        answer -> {
          var claim = (Answer.Claim) answer;
          Runnable further = () -> checkFrom(place + 1, fixed, free);
          if (claim.imsi() == Digits.NONE) {
            free.run();
          } else {
            look(
                fixed,
                claim,
                claim.imsi() == imsi ? further : () -> yieldTo(claim, fixed),
                further);
          }
        });
  }

  private void yieldTo(Answer.Claim holder, StaticAddress fixed) {
    done.accept(new Answer.Claim(holder.imsi(), holder.version(), fixed));
  }

  private static long keyOf(StaticAddress fixed, int place) {
    return place == 0 ? fixed.key() : Digits.keyOf("holder " + place + " of " + fixed.key());
  }

  private void look(StaticAddress fixed, Answer.Claim rival, Runnable held, Runnable free) {
    call(
        Provision.Get.beforeWrite(rival.imsi()),
        answer -> {
          boolean has =
              answer instanceof Answer.Found found
                  && found.state().subscriber().claimedKeys().contains(fixed.key());
          (has ? held : free).run();
        });
  }

  private void call(Request request, Consumer<Answer> served) {
    client.call(
        request,
        client.nowNanos(),
        answer -> (answer instanceof Answer.Refused ? done : served).accept(answer));
  }
}
