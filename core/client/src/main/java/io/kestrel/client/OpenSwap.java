package io.kestrel.client;

import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.SubscriberState;
import io.kestrel.protocol.SwapIntent;
import io.kestrel.protocol.SwapIntent.Step;
import io.kestrel.protocol.WriteDate;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries a {@link SwapIntent} through its steps: OPEN, GIVE, TAKE, the passing of the claims,
 * RETIRE and CLOSE. The partitions judge each step, so any number of agents may do this at once.
 *
 * <p>A claim always leads to a record that has the number. A pause follows each step that a backup
 * can see, so that no {@link Round} holds one without those before it.
 *
 * <p>The answer is {@link Answer.Done} if the service has moved; FATE_UNKNOWN if a step has failed;
 * or the refusal that has ended the swap.
 */
final class OpenSwap {
  /** Only the intent guards the steps that no caller could have given up. */
  static final WriteDate UNDATED = new WriteDate(WriteDate.PROMPT.index(), WriteDate.SWAP);

  private final NodeClient client;
  private final SwapIntent intent;
  private final Consumer<Answer> done;

  OpenSwap(NodeClient client, SwapIntent intent, Consumer<Answer> done) {
    this.client = client;
    this.intent = intent;
    this.done = done;
  }

  /** For the swap's caller. Each SIM's date is taken as its first step is sent. */
  void begin(Writer writer, SubscriberState old, SubscriberState next) {
    dated(
        Step.OPEN,
        writer,
        next,
        opened -> {
          if (opened instanceof Answer.Stored) {
            dated(Step.GIVE, writer, old, this::onGiven);
          } else {
            done.accept(opened);
          }
        });
  }

  /** For the owner. It decides nothing, since the caller may have given the swap up. */
  void finish() {
    send(Step.INQUIRE, this::onGiven);
  }

  private void dated(Step step, Writer writer, SubscriberState read, Consumer<Answer> then) {
    Subscriber sim = read.subscriber();
    send(step, null, 0, writer.date(sim.imsi(), WriteDate.PROMPT.over(sim)), then);
  }

  private void onGiven(Answer answer) {
    if (answer instanceof Answer.Given given) {
      client.afterSwapPause(() -> send(Step.TAKE, given, 0, UNDATED, got -> onTaken(given, got)));
    } else {
      close(answer);
    }
  }

  private void onTaken(Answer.Given given, Answer answer) {
    if (answer instanceof Answer.Stored(int version, _)) {
      Runnable retire =
          () -> send(Step.RETIRE, null, version, UNDATED, ifStored(() -> close(Answer.DONE)));
      long takenNanos = client.nowNanos();
      passClaims(given, given.sim().claimedKeys(), () -> client.afterSwapPause(takenNanos, retire));
    } else {
      send(Step.UNDO, ifStored(() -> done.accept(answer)));
    }
  }

  /** Even after a refusal, since another agent may just have retired the old SIM. */
  private void close(Answer outcome) {
    client.afterSwapPause(() -> send(Step.CLOSE, _ -> done.accept(outcome)));
  }

  void passClaims(Answer.Given given, List<Long> keys, Runnable passed) {
    if (keys.isEmpty()) {
      passed.run();
      return;
    }
    long key = keys.getFirst();
    Runnable rest = () -> passClaims(given, keys.subList(1, keys.size()), passed);
    call(
        new Request.FindNumber(key, true),
        found -> {
          var claim = (Answer.Claim) found;
          if (claim.imsi() == intent.newImsi()) {
            rest.run();
          } else {
            Runnable again = () -> passClaims(given, keys, passed);
            ifStillOpen(given, () -> pass(given, key, claim, rest, again), passed);
          }
        });
  }

  /** The swap must still be open after a claim was read, or a later one may have moved that. */
  private void ifStillOpen(Answer.Given given, Runnable open, Runnable ended) {
    call(
        Provision.Get.beforeWrite(intent.oldImsi()),
        old ->
            (old instanceof Answer.Found(SubscriberState now) && now.version() == given.version()
                    ? open
                    : ended)
                .run());
  }

  private void pass(
      Answer.Given given, long key, Answer.Claim claim, Runnable passed, Runnable again) {
    if (key == given.sim().msisdn() || claim.imsi() == intent.oldImsi()) {
      call(
          new Provision.ClaimNumber(key, intent.newImsi(), claim.version()),
          now -> (((Answer.Claim) now).imsi() == intent.newImsi() ? passed : again).run());
    } else {
      // The second time voids a write whose search of the holders has missed the first.
      share(given, key, () -> share(given, key, passed));
    }
  }

  /** Another holder of the address must keep its claim. */
  private void share(Answer.Given given, long key, Runnable claimed) {
    Consumer<Answer> then =
        answer -> (answer instanceof Answer.Done ? claimed : (Runnable) this::fail).run();
    new AddressClaims(client, intent.newImsi(), true, then)
        .claim(given.sim().staticAddresses().stream().filter(it -> it.key() == key).toList());
  }

  private Consumer<Answer> ifStored(Runnable next) {
    return answer -> (answer instanceof Answer.Stored ? next : (Runnable) this::fail).run();
  }

  private void send(Step step, Consumer<Answer> then) {
    send(step, null, 0, UNDATED, then);
  }

  private void send(
      Step step, Answer.@Nullable Given given, int version, WriteDate date, Consumer<Answer> then) {
    boolean away = client.isRoutedAway(intent.imsiOf(step));
    call(new Provision.Swap(intent, step, away, given, version, date), then);
  }

  private void call(Request request, Consumer<Answer> served) {
    client.call(
        request,
        client.nowNanos(),
        answer -> {
          if (Refusal.BUSY.matches(answer)
              || Refusal.FATE_UNKNOWN.matches(answer)
              || Refusal.OUT_OF_BOUNDS.matches(answer)) {
            fail();
          } else {
            served.accept(answer);
          }
        });
  }

  private void fail() {
    done.accept(Refusal.FATE_UNKNOWN.answer());
  }
}
