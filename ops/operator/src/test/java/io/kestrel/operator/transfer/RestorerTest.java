package io.kestrel.operator.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import io.kestrel.api.ApiException;
import io.kestrel.api.BulkResult;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.StaticAddress;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.Surcharge;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What a restore sends to a played agent. */
class RestorerTest extends WrittenFolder {
  private static final long IMSI = Digits.pack("001010000000001");

  private final List<String> loads = new CopyOnWriteArrayList<>();
  private final Queue<BulkResult.LineError> refusals = new ConcurrentLinkedQueue<>();
  private final Set<String> heldBack = ConcurrentHashMap.newKeySet();
  private volatile boolean endsTheSurcharge;
  private volatile int loadsBeforeTheClaims;

  @Test
  void addressesAreClaimedAfterTheLastRow() throws IOException {
    assertThat(restore()).isTrue();
    assertThat(loadsBeforeTheClaims).isOne();
  }

  @Test
  void aRowThatAWriteHasOvertakenIsSentAgainWithItsNumber() throws IOException {
    refusals.add(new BulkResult.LineError(IMSI, "a later write has overtaken it"));

    assertThat(restore()).isTrue();
    assertThat(loads).hasSize(2).allMatch(load -> load.contains("447700900123"));
  }

  @Test
  void aRefusalThatNamesNoRowFailsTheRestore() throws IOException {
    refusals.add(new BulkResult.LineError(1, "the line is too long"));

    assertThat(restore()).isFalse();
  }

  @Test
  void soDoesTheEndOfTheSurchargeOnWhichItsRowsCounted() {
    endsTheSurcharge = true;

    assertThatThrownBy(this::restore).hasMessageContaining("the surcharge changed");
  }

  @Test
  void aDeletionAndALoadThatASilentSiteHoldsBackAreSentAgain() throws IOException {
    heldBack.addAll(List.of("/v1/subscribers/001010000000002/tombstone", "/v1/subscribers:bulk"));
    assertThat(restore()).isTrue();
    assertThat(heldBack).isEmpty();
    assertThat(loads).singleElement().asString().containsOnlyOnce("447700900123");
  }

  private boolean restore() throws IOException {
    var row =
        new Subscriber(
            IMSI,
            Digits.pack("447700900123"),
            new byte[Subscriber.KEYS_BYTES],
            0,
            0,
            "default",
            false,
            List.of(new StaticAddress("internet", "10.45.0.1")));
    piece(
        full(FIRST, 0, row),
        1,
        true,
        0,
        part -> {
          part.writeItems(List.of(Profile.DEFAULT));
          part.rewriteSubscribers(List.of(), List.of(row(IMSI + 1, 7, false)));
        });
    try (var agent = new PlayedAgent(this::serve)) {
      return new Restorer(agent.api, read(null), 0, _ -> {}).write(List.of());
    }
  }

  private Object serve(HttpExchange call) throws IOException {
    if (heldBack.remove(call.getRequestURI().getPath())) {
      call.getRequestBody().readAllBytes();
      throw new ApiException(ApiException.UNAVAILABLE, "send it again");
    }
    return switch (call.getRequestURI().getPath()) {
      case "/v1/surcharge/partitions" ->
          List.of(new Surcharge(endsTheSurcharge && !loads.isEmpty() ? 0 : 9, 9));
      case "/v1/subscribers:bulk" -> {
        loads.add(new String(call.getRequestBody().readAllBytes(), UTF_8));
        List<BulkResult.LineError> errors = Stream.ofNullable(refusals.poll()).toList();
        yield new BulkResult(0, 0, 0, errors.size(), errors);
      }
      case "/v1/status" -> Map.of("subscribers", 2);
      case "/v1/partitions/0/claims" -> {
        loadsBeforeTheClaims = loads.size();
        yield Map.of();
      }
      default -> Map.of();
    };
  }
}
