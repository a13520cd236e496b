package io.kestrel.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Core;
import io.kestrel.codec.Decoder;
import io.kestrel.codec.Link;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ReactorTest {
  @Test
  void aWriteThatEndsDuringATurnReachesTheTrunksBeforeTheNext() throws Exception {
    var events = new ArrayList<String>();
    var seen = new CompletableFuture<List<String>>();
    try (var reactor = new Reactor("test", seen::completeExceptionally)) {
      reactor.execute(() -> {
        reactor.betweenSteps(() -> events.add("trunks"));
        reactor.drive(
            new Turns() {
              @Override
              public void startWrites() {
                events.add("write");
              }

              @Override
              public void endTurn() {
                if (events.contains("end")) {
                  seen.complete(List.copyOf(events));
                } else {
                  events.add("end");
                  reactor.execute(() -> events.add("written"));
                }
              }
            });
      });
      assertThat(String.join(" ", seen.get(30, TimeUnit.SECONDS)))
          .isEqualTo("write trunks end written write trunks write trunks");
    }
  }

  @Test
  void aPacedThreadWithEndlessSmallWorkNaps() throws Exception {
    var turns = new CountDownLatch(220);
    long startNanos;
    try (var reactor = new Reactor("test").paced()) {
      startNanos = System.nanoTime();
      reactor.drive(
          (Turns)
              () -> {
                turns.countDown();
                reactor.execute(() -> {});
              });
      assertThat(turns.await(30, TimeUnit.SECONDS)).isTrue();
      assertThat(System.nanoTime() - startNanos).isGreaterThan(100_000_000);
    }
  }

  private interface Turns extends Core {
    @Override
    default void setTime(long nowNanos) {}

    @Override
    default void onOpen(Link link) {}

    @Override
    default void onMessage(Link link, Decoder message) {}

    @Override
    default void onClose(Link link) {}
  }
}
