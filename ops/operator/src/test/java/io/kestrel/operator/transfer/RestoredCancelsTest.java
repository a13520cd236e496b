package io.kestrel.operator.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.api.ApiException;
import io.kestrel.api.LocatedPhones;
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
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A restore cancels exactly the SIMs that it takes service from. */
class RestoredCancelsTest extends WrittenFolder {
  private static final Host MME = new Host("mme1", "realm");
  private static final long IMSI = Digits.pack("001010000000001");
  private static final String SUSPECTS = "/v1/unlocated";

  private final List<String> heldBack = new CopyOnWriteArrayList<>();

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

    assertThat(losers(NOON.plusSeconds(1), Debt.Cause.CUT_OFF)).containsExactlyInAnyOrder(2L, 4L);
    assertThat(losers(NOON.plusSeconds(1), Debt.Cause.OLD_SIM_CUT_OFF))
        .containsExactlyInAnyOrder(1L, 3L);
    assertThat(losers(null, Debt.Cause.values())).isEmpty();
  }

  @Test
  void theCancelsThatWereOwedForASimThatItReplacesBecomeInsistent() throws IOException {
    byte[] otherKeys = new byte[Subscriber.KEYS_BYTES];
    otherKeys[0] = 1;
    Span span = full(FIRST, 0, row(1, 0, false), row(2, 0, false));
    piece(span, 1, true, 0);
    piece(
        span,
        2,
        true,
        0,
        part -> {
          part.rewriteSubscribers(
              List.of(row(1, 0, false).withKeys(otherKeys), row(2, 0, false)), List.of());
          part.writeUncancelled(
              List.of(
                  new Uncancelled(MME, List.of(1L, 2L)),
                  new Uncancelled(
                      new Debt(new Host("former", "realm"), Debt.Cause.NEW_MME), List.of(1L, 2L))));
        });

    assertThat(losers(NOON.plusSeconds(1), Debt.Cause.OLD_SIM_CUT_OFF)).containsExactly(1L);
    assertThat(losers(NOON.plusSeconds(1), Debt.Cause.OLD_SIM)).containsExactly(1L);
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

  @Test
  void norACutOffThatWasConfirmedByThen() throws IOException {
    Span span = full(FIRST, 0, row(IMSI, 0, false));
    piece(
        span,
        1,
        true,
        0,
        part -> part.writeUncancelled(List.of(new Uncancelled(MME, List.of(IMSI)))));
    piece(span, 2, true, 0, part -> part.writeRegistrations(attached(IMSI)));

    assertThat(pathsOf(callsOfARestoreToTheFirstSecond()))
        .containsExactly(SUSPECTS, LocatedPhones.PATH);
  }

  @Test
  void aPhoneIsLocatedBeforeTheCutOffOfItsFormerMmeCanPreventThat() throws IOException {
    var missed = new Uncancelled(new Host("former", "realm"), List.of(IMSI));
    Span span = full(FIRST, 0, row(IMSI, 0, false));
    piece(span, 1, true, 0, part -> part.writeUncancelled(List.of(missed)));
    piece(span, 2, true, 0, part -> part.writeRegistrations(attached(IMSI)));

    assertThat(pathsOf(callsOfARestoreToTheFirstSecond()))
        .containsExactly(SUSPECTS, LocatedPhones.PATH, OwedCancels.PATH);
  }

  @Test
  void aCallThatGets503IsSentAgain() throws IOException {
    piece(
        full(FIRST, 0, row(IMSI, 0, false)),
        1,
        true,
        0,
        part -> part.writeRegistrations(attached(IMSI)));
    heldBack.add(LocatedPhones.PATH);

    assertThat(pathsOf(callsOfARestoreToTheFirstSecond()))
        .containsExactly(SUSPECTS, LocatedPhones.PATH, LocatedPhones.PATH);
  }

  private static List<String> pathsOf(List<String> calls) {
    return calls.stream().map(call -> call.substring(0, call.indexOf(' '))).toList();
  }

  private List<String> callsOfARestoreToTheFirstSecond() throws IOException {
    List<String> calls = new CopyOnWriteArrayList<>();
    try (var agent =
        new PlayedAgent(call -> {
          if (call.getRequestMethod().equals("GET")) {
            return Map.of();
          }
          calls.add(
              call.getRequestURI() + " " + new String(call.getRequestBody().readAllBytes(), UTF_8));
          if (heldBack.remove(call.getRequestURI().getPath())) {
            throw new ApiException(ApiException.UNAVAILABLE, "send it again");
          }
          return Map.of();
        })) {
      new PeerRestorer(agent.api, read(NOON.plusSeconds(1)), _ -> {}).run();
    }
    return calls;
  }

  private List<Long> losers(Instant until, Debt.Cause... causes) throws IOException {
    BackupFile backup = read(until);
    return ServiceLosses.of(backup, backup.end()).stream()
        .filter(owed -> List.of(causes).contains(owed.debt().cause()))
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
