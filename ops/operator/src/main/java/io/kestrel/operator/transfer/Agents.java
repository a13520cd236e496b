package io.kestrel.operator.transfer;

import io.kestrel.api.AdminClient;
import io.kestrel.api.ApiException;
import io.kestrel.api.BackupPiece;
import io.kestrel.api.http.Exchange;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;

/** The agents that a follower may use. It stays with one until that fails. */
final class Agents {
  /** Short enough to turn to another site before the folder is five seconds behind. */
  private static final Duration LEAST_PATIENCE = Duration.ofSeconds(3);

  private static final int MOST_DOUBLINGS = 4;
  private static final Duration PAUSE = Duration.ofSeconds(1);

  private final List<AdminClient> all;
  private final String followerId;
  private final String ledgerIds;
  private final Consumer<String> warnings;
  private volatile int chosen;

  Agents(List<AdminClient> all, String followerId, String ledgerIds, Consumer<String> warnings) {
    this.followerId = followerId;
    this.ledgerIds = ledgerIds;
    this.all = all;
    this.warnings = warnings;
  }

  Exchange backup() {
    return current().backup("", ledgerIds);
  }

  /** The one that answered last. */
  private AdminClient current() {
    return all.get(chosen);
  }

  void passOver() {
    int next = (chosen + 1) % all.size();
    chosen = next;
  }

  /** Asks each in turn until one serves the call, or refuses it for good. */
  <T> T get(String path, Class<T> type) throws InterruptedException {
    for (int failures = 0; ; failures++) {
      AdminClient agent = current();
      var call =
          new FutureTask<>(() ->
              agent.call(
                  "GET",
                  path,
                  null,
                  type,
                  BackupPiece.FOLLOWER,
                  followerId,
                  BackupPiece.LEDGERS,
                  ledgerIds));
      Thread.startVirtualThread(call);
      String reason;
      try {
        int doublings = Math.min(failures / all.size(), MOST_DOUBLINGS);
        T answer = call.get(LEAST_PATIENCE.toMillis() << doublings, TimeUnit.MILLISECONDS);
        if (failures > 0) {
          warnings.accept("An agent serves again.");
        }
        return answer;
      } catch (TimeoutException _) {
        reason = "an agent does not answer in time";
      } catch (ExecutionException e) {
        if (!(e.getCause() instanceof ApiException refusal)) {
          throw new IllegalStateException(e.getCause());
        }
        if (refusal.status() != ApiException.UNAVAILABLE) {
          throw refusal;
        }
        reason = refusal.reason();
      } finally {
        call.cancel(true);
      }
      if (failures < all.size()) {
        warnings.accept("Trying again: " + reason);
      } else {
        Thread.sleep(PAUSE);
      }
      passOver();
    }
  }
}
