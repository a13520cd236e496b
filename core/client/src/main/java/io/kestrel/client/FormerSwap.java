package io.kestrel.client;

import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Iccid;
import io.kestrel.protocol.ImsData;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.SimStatus;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.SubscriberFilter;
import io.kestrel.protocol.SubscriberState;
import io.kestrel.protocol.SwapIntent;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Ends a swap of release 0.8.1 below level 9, where no log holds its intent. It takes that
 * release's steps, as puts on the versions that it has read, so agents of both can do so at once.
 */
final class FormerSwap {
  private static final SubscriberFilter SWAPPING =
      new SubscriberFilter(
          "",
          List.of(),
          List.of(SimStatus.SWAPPING),
          0,
          Digits.NONE,
          Digits.NONE,
          Iccid.NONE,
          List.of());

  private final NodeClient client;
  private final long oldImsi;
  private final long newImsi;
  private final Runnable tried;

  /** It makes one try, which any refusal or race ends, and then runs {@code tried}. */
  FormerSwap(NodeClient client, long oldImsi, long newImsi, Runnable tried) {
    this.client = client;
    this.oldImsi = oldImsi;
    this.newImsi = newImsi;
    this.tried = tried;
  }

  /** From level 9 on, each such swap is an {@link OpenSwap}. */
  static boolean mayBeOpen(NodeClient client) {
    return !client.level().atLeast(Level.V9);
  }

  /** Tries each that was decided in this partition, from that row on. */
  static void endAllIn(NodeClient client, int partition, int row, Runnable searched) {
    client.call(
        new Provision.Search(partition, row, Provision.Scan.MAX_ROWS, true, SWAPPING),
        client.nowNanos(),
        answer -> {
          if (answer instanceof Answer.Matches matches) {
            for (SubscriberState found : matches.subscribers()) {
              Subscriber old = found.subscriber();
              new FormerSwap(client, old.imsi(), old.successor(), () -> {}).end();
            }
            if (matches.nextRow() >= 0) {
              endAllIn(client, partition, matches.nextRow(), searched);
              return;
            }
          }
          searched.run();
        });
  }

  /** The new SIM is read first, so that a write on its version rests on no older reading. */
  void end() {
    get(newImsi, next -> get(oldImsi, old -> onRead(old, next)));
  }

  private void onRead(@Nullable SubscriberState old, @Nullable SubscriberState next) {
    if (next == null || next.subscriber().reservedFor() != oldImsi) {
      tried.run();
    } else if (old != null
        && old.subscriber().status() == SimStatus.SWAPPING
        && old.subscriber().successor() == newImsi) {
      client.afterSwapPause(() -> copy(old, next));
    } else if (old != null && old.subscriber().status() == SimStatus.ACTIVE) {
      // The new version keeps its caller from deciding it after all.
      put(old, old.subscriber(), 0, () -> unreserve(next, tried));
    } else {
      client.afterSwapPause(() -> unreserve(next, tried));
    }
  }

  private void copy(SubscriberState old, SubscriberState next) {
    Subscriber from = old.subscriber();
    Subscriber to = next.subscriber();
    boolean hasData = !next.ims().ofNumber().isEmpty();
    boolean hasTheNumber = from.msisdn() != Digits.NONE && from.msisdn() == to.msisdn();
    // Once it serves, servers write to the new SIM, so its repository data is not copied again.
    boolean serves =
        to.status() == SimStatus.ACTIVE
            && (hasTheNumber || (hasData && from.msisdn() == to.msisdn()));
    if (!serves && (hasData || !old.ims().ofNumber().isEmpty())) {
      from = from.withImsData(old.ims());
    }
    put(
        next,
        to.withServiceOf(from).becoming(SimStatus.ACTIVE, oldImsi),
        old.version(),
        answer -> {
          if (answer instanceof Answer.Stored(int version, _)) {
            retire(old, version);
          } else if (!hasTheNumber && isFinal(answer)) {
            Subscriber active = old.subscriber().becoming(SimStatus.ACTIVE, Digits.NONE);
            unreserve(next, () -> put(old, active, 0, tried));
          } else {
            tried.run();
          }
        });
  }

  /** Whether the new SIM's partition cannot take the service. */
  private static boolean isFinal(Answer answer) {
    return !Refusal.BUSY.matches(answer)
        && !Refusal.FATE_UNKNOWN.matches(answer)
        && !Refusal.CONFLICT.matches(answer);
  }

  private void retire(SubscriberState old, int takenVersion) {
    Subscriber dead =
        old.subscriber()
            .retired(newImsi)
            .withImsData(old.ims().ofNumber().isEmpty() ? null : ImsData.NONE);
    var intent = new SwapIntent(oldImsi, SwapIntent.UNKNOWN_VERSION, newImsi, takenVersion);
    new OpenSwap(client, intent, _ -> tried.run())
        .passClaims(
            new Answer.Given(old.subscriber(), old.version(), List.of()),
            old.subscriber().claimedKeys(),
            () -> client.afterSwapPause(() -> put(old, dead, takenVersion, this::end)));
  }

  private void unreserve(SubscriberState next, Runnable stored) {
    put(next, next.subscriber().unreserved(), 0, stored);
  }

  private void put(SubscriberState read, Subscriber wanted, int otherVersion, Runnable stored) {
    put(read, wanted, otherVersion, got -> (got instanceof Answer.Stored ? stored : tried).run());
  }

  private void put(
      SubscriberState read, Subscriber wanted, int otherVersion, Consumer<Answer> answered) {
    client.call(
        new Provision.Put(
            wanted.withKeys(new byte[0]).withSeq(0),
            read.version(),
            client.isRoutedAway(wanted.imsi()),
            OpenSwap.UNDATED.over(read.subscriber()),
            otherVersion),
        client.nowNanos(),
        answered);
  }

  private void get(long imsi, Consumer<@Nullable SubscriberState> read) {
    client.call(
        new Provision.Get(imsi, true),
        client.nowNanos(),
        answer -> {
          switch (answer) {
            case Answer.Found(SubscriberState state) -> read.accept(state);
            case Answer.Missing _ -> read.accept(null);
            default -> tried.run();
          }
        });
  }
}
