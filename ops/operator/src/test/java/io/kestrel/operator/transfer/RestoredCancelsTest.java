package io.kestrel.operator.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.api.OwedCancels;
import io.kestrel.api.RenewedDebts;
import io.kestrel.backup.Span;
import io.kestrel.protocol.Debt;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.FeedEvent;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.ImsService;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.SimStatus;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.Uncancelled;
import io.kestrel.testing.FailsOnlyWith;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A restore cancels exactly the SIMs that it takes service from. */
class RestoredCancelsTest extends WrittenFolder {
  private static final Host MME = new Host("mme1", "realm");

  @Test
  void aLaterRegistrationSettlesACutOffButNoBar() throws IOException {
    Span span = full(FIRST, 0);
    piece(
        span,
        1,
        true,
        0,
        part -> {
          part.rewriteSubscribers(
              List.of(row(1, 0, false), row(2, 0, true), row(3, 0, false)), List.of());
          part.writeUncancelled(List.of(new Uncancelled(MME, List.of(1L, 2L, 3L))));
        });
    piece(span, 2, true, 0, part -> part.writeRegistrations(attached(1, 2)));

    assertThat(read(null).facts().uncancelled())
        .flatMap(Uncancelled::imsis)
        .containsExactlyInAnyOrder(2L, 3L);
  }

  @Test
  void anEarlierTimeTakesServiceFromSimsThatGotItLater() throws IOException {
    Subscriber inStock =
        row(4, 0, false).becoming(SimStatus.STOCK, Digits.NONE).withKeys(row(4, 0, false).keys());
    byte[] otherKeys = new byte[Subscriber.KEYS_BYTES];
    otherKeys[0] = 1;
    Span span =
        full(
            FIRST,
            0,
            row(1, 0, false),
            row(2, 0, true),
            inStock,
            row(5, 0, false),
            row(6, 0, false));
    piece(span, 1, true, 0, part -> part.writeItems(List.of(Profile.DEFAULT)));
    piece(
        span,
        2,
        true,
        0,
        row(1, 0, false).withKeys(otherKeys),
        row(2, 0, false),
        row(3, 0, false),
        row(4, 0, false),
        row(5, 99, true));
    piece(span, 3, true, 0, part -> part.writeRegistrations(attached(1, 2, 3, 4, 5, 6)));

    assertThat(losers(NOON.plusSeconds(1))).containsExactlyInAnyOrder(1L, 2L, 3L, 4L);
    assertThat(losers(null)).isEmpty();
  }

  @Test
  void anEarlierTimeStillOwesTheCutOffsOfTheEnd() throws IOException {
    String imsi = "001010000000001";
    Span span = full(FIRST, 0);
    piece(span, 1, true, 0);
    piece(
        span,
        2,
        true,
        0,
        part -> part.writeUncancelled(List.of(new Uncancelled(MME, List.of(Digits.pack(imsi))))));
    assertThat(callsOfARestoreToTheFirstSecond())
        .anyMatch(call -> call.startsWith(OwedCancels.PATH + " ") && call.contains(imsi));
  }

  @Test
  @ExpectedToFail(
      value = "A restore renews every RTR that was owed at the chosen time",
      withExceptions = AssertionError.class)
  @FailsOnlyWith("\\[the debts renewed].*PERMANENT_TERMINATION")
  void anEarlierTimeOwesNoRtrThatWasAnsweredBeforeTheEnd() throws IOException {
    Subscriber user = row(Digits.pack("001010000000001"), 0, false);
    var rtr =
        new Debt(
            new Host("scscf1", "realm"),
            Debt.Cause.PERMANENT_TERMINATION,
            new ImsService.Domains("ims.example", "ims.example"));
    Span span = full(FIRST, 0, user);
    piece(
        span,
        1,
        true,
        0,
        part -> part.writeUncancelled(List.of(new Uncancelled(rtr, List.of(user.imsi())))));
    piece(span, 2, true, 0, user);
    assertThat(read(null).facts().uncancelled()).isEmpty();

    assertThat(callsOfARestoreToTheFirstSecond())
        .as("the debts renewed")
        .noneMatch(call -> call.startsWith(RenewedDebts.PATH));
  }

  private List<String> callsOfARestoreToTheFirstSecond() throws IOException {
    List<String> calls = new CopyOnWriteArrayList<>();
    try (var agent =
        new PlayedAgent(call -> {
          calls.add(
              call.getRequestURI() + " " + new String(call.getRequestBody().readAllBytes(), UTF_8));
          return Map.of();
        })) {
      new MmeRestorer(agent.api, read(NOON.plusSeconds(1)), _ -> {}).run();
    }
    return calls;
  }

  private List<Long> losers(Instant until) throws IOException {
    BackupFile backup = read(until);
    return ServiceLosses.of(backup, backup.end().registrations()).stream()
        .flatMap(owed -> owed.imsis().stream())
        .toList();
  }

  private static List<FeedEvent.Location> attached(long... imsis) {
    return LongStream.of(imsis)
        .mapToObj(imsi ->
            new FeedEvent.Location(imsi, List.of(new ServingNode(MME, Digits.NONE)), false, 0, 0))
        .toList();
  }
}
