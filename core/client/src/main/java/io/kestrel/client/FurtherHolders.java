package io.kestrel.client;

import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.StaticAddress;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * One visit to the claims of all who have ever shared an address with the holder of its own claim.
 *
 * <p>Release 0.8.0 let thousands share one, so their places form a binary tree, numbered as in a
 * heap. Each IMSI has its own path down it, and keeps the first free place on that for ever.
 */
final class FurtherHolders {
  private static final long ROOT = 1;
  private static final int PLACES_AT_ONCE = 256;

  private final NodeClient client;
  private final StaticAddress fixed;
  private final long imsi;
  private final Consumer<Answer> failed;
  private final Runnable then;
  private final Queue<Long> unread = new ArrayDeque<>();
  private int reading;
  private boolean hasFailed;

  FurtherHolders(
      NodeClient client, StaticAddress fixed, long imsi, Consumer<Answer> failed, Runnable then) {
    this.client = client;
    this.fixed = fixed;
    this.imsi = imsi;
    this.failed = failed;
    this.then = then;
  }

  static boolean shows(Answer read, StaticAddress fixed) {
    return read instanceof Answer.Found found
        && found.state().subscriber().claimedKeys().contains(fixed.key());
  }

  void join() {
    joinFrom(ROOT);
  }

  /** Fails with the {@link Answer.Claim} of another subscriber who still has the address. */
  void search() {
    read(ROOT);
  }

  private void joinFrom(long place) {
    call(
        new Provision.ClaimNumber(keyOf(place), imsi, 0),
        answer -> {
          if (((Answer.Claim) answer).imsi() == imsi) {
            then.run();
          } else {
            joinFrom(2 * place + Long.bitCount(Digits.keyOf(imsi + " below " + place)) % 2);
          }
        });
  }

  private void read(long place) {
    reading++;
    call(
        new Request.FindNumber(keyOf(place), true),
        answer -> {
          var claim = (Answer.Claim) answer;
          if (claim.imsi() == Digits.NONE) {
            onRead();
          } else {
            look(place, claim);
          }
        });
  }

  private void look(long place, Answer.Claim claim) {
    call(
        Provision.Get.beforeWrite(claim.imsi()),
        record -> {
          if (claim.imsi() != imsi && shows(record, fixed)) {
            fail(new Answer.Claim(claim.imsi(), claim.version(), fixed));
          } else {
            unread.add(2 * place);
            unread.add(2 * place + 1);
            onRead();
          }
        });
  }

  private void onRead() {
    if (--reading == 0 && unread.isEmpty()) {
      then.run();
    }
    while (!hasFailed && reading < PLACES_AT_ONCE && !unread.isEmpty()) {
      read(unread.remove());
    }
  }

  private long keyOf(long place) {
    return Digits.keyOf("holder " + place + " of " + fixed.key());
  }

  private void fail(Answer why) {
    hasFailed = true;
    failed.accept(why);
  }

  private void call(Request request, Consumer<Answer> served) {
    client.call(
        request,
        client.nowNanos(),
        answer -> {
          if (hasFailed) {
            return;
          }
          if (answer instanceof Answer.Refused) {
            fail(answer);
          } else {
            served.accept(answer);
          }
        });
  }
}
