package io.kestrel.operator;

import io.kestrel.api.AdminClient;
import io.kestrel.api.ApiException;
import io.kestrel.api.NumberClaims;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** Has every stored number lead to its subscriber again, after changes were lost. */
public final class NumberMending {
  public static final int PARTITIONS_AT_ONCE = 8;

  /** A waived partition answers once its second site has been rebuilt. */
  private static final Duration PATIENCE = Duration.ofMinutes(5);

  private static final Duration PAUSE = Duration.ofSeconds(1);

  private NumberMending() {}

  /** Fails the command if two subscribers have one number. */
  static void run(ApiCommand command, AdminClient api) {
    List<NumberClaims> results =
        EveryPartition.call(api, "Numbers", PARTITIONS_AT_ONCE, partition -> mend(api, partition));
    for (NumberClaims.Shared each :
        results.stream().flatMap(result -> result.shared().stream()).toList()) {
      command.warn(
          "+%s belongs to both %s, which gets its texts, and %s. If one is 'swapping', repeat its swap. Otherwise change one's number, and run 'hss subscriber mend-numbers'."
              .formatted(each.msisdn(), each.holder(), each.other()));
      command.fail();
    }
    command.say(
        "Checked %,d numbers: %,d had lost their subscriber, and lead to it again."
            .formatted(
                results.stream().mapToLong(NumberClaims::checked).sum(),
                results.stream().mapToLong(NumberClaims::restored).sum()));
  }

  public static NumberClaims mend(AdminClient api, int partition) {
    for (Instant deadline = Instant.now().plus(PATIENCE); ; ) {
      try {
        return api.await("POST", "/v1/partitions/" + partition + "/claims", NumberClaims.class);
      } catch (ApiException e) {
        if (e.status() != ApiException.UNAVAILABLE
            || Instant.now().isAfter(deadline)
            || Thread.currentThread().isInterrupted()) {
          throw e;
        }
        LockSupport.parkNanos(PAUSE.toNanos());
      }
    }
  }
}
