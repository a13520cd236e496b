package io.kestrel.udm;

import io.kestrel.protocol.Digits;
import io.kestrel.udm.http.HttpResponse;
import io.kestrel.udm.http.HttpSender;
import io.kestrel.udm.http.JsonIn;
import io.kestrel.udm.http.JsonOut;
import io.kestrel.udm.http.Problem;
import java.net.URI;
import java.util.List;
import java.util.function.Consumer;

/** Keeps one agent registered with one NRF (TS 29.510 5.2.2). */
final class NrfRegistration {
  private static final long SECOND = 1_000_000_000;
  private static final long RETRY_NANOS = 2 * SECOND;
  private static final int USUAL_HEARTBEAT_SECONDS = 10;
  private static final String STATUS = "REGISTERED";
  private static final byte[] HEARTBEAT =
      JsonOut.of(out ->
          out.objects(
              List.of(STATUS),
              value -> out.put("op", "replace").put("path", "/nfStatus").put("value", value)));

  private final URI instance;
  private final NfProfile profile;

  private final Surroundings world;

  private int heartbeatSeconds = USUAL_HEARTBEAT_SECONDS;
  private boolean registered;
  private boolean complained;
  private boolean waiting;
  private boolean wasServing;
  private boolean mayBeListed;
  private long dueNanos;

  NrfRegistration(URI nrf, NfProfile profile, Surroundings world) {
    instance = URI.create(nrf + "/nnrf-nfm/v1/nf-instances/" + profile.instanceId());
    this.profile = profile;

    this.world = world;
    dueNanos = world.client.nowNanos();
  }

  /**
   * An agent that can register no phone leaves, so that the core turns to another site. Open5GS
   * keeps to one that is merely UNDISCOVERABLE.
   */
  void poll(boolean serving) {
    long nowNanos = world.client.nowNanos();
    if (serving != wasServing && !waiting) {
      wasServing = serving;
      dueNanos = nowNanos;
    }
    if (waiting || nowNanos - dueNanos < 0) {
      return;
    }
    if (serving) {
      mayBeListed = true;
      send(
          registered ? "PATCH" : "PUT",
          registered ? HEARTBEAT : profile.toJson(STATUS, USUAL_HEARTBEAT_SECONDS),
          response -> onResponse(response, nowNanos));
    } else if (mayBeListed) {
      end(() -> {});
    }
  }

  void end(Runnable done) {
    registered = false;
    send(
        "DELETE",
        new byte[0],
        response -> {
          mayBeListed = !response.isSuccess() && response.status() != 404;
          dueNanos = world.client.nowNanos() + RETRY_NANOS;
          done.run();
        });
  }

  private void send(String method, byte[] body, Consumer<HttpResponse> done) {
    waiting = true;
    world.send(
        "nrf",
        Digits.NONE,
        new HttpSender.Outgoing(method, instance, body),
        world.client.nowNanos() + RETRY_NANOS,
        response -> {
          waiting = false;
          done.accept(response);
        });
  }

  private void onResponse(HttpResponse response, long sentNanos) {
    if (response.isSuccess()) {
      if (!registered) {
        world.log.add("Registered with the NRF as " + instance);
      }
      readHeartbeat(response.body());
      // A heartbeat that is just in time would be late as often as not.
      dueNanos = sentNanos + heartbeatSeconds * SECOND * 3 / 4;
    } else {
      if (!complained) {
        world.log.add(
            "The NRF "
                + (response.isAnswer() ? "answers " + response.status() : "does not answer")
                + " at "
                + instance);
      }
      // It may have forgotten us, and a PUT mends that too.
      dueNanos = world.client.nowNanos() + (registered ? 0 : RETRY_NANOS);
    }
    registered = response.isSuccess();
    complained = !registered;
  }

  private void readHeartbeat(byte[] body) {
    try {
      JsonIn.readObject(
          body,
          (name, value) -> {
            if (name.equals("heartBeatTimer")) {
              heartbeatSeconds = value.number(1, Integer.MAX_VALUE / 4);
            }
          });
    } catch (Problem _) {
      // Most answers have no body, and the last period stands.
    }
  }
}
