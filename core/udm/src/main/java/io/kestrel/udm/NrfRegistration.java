package io.kestrel.udm;

import io.kestrel.protocol.Digits;
import io.kestrel.udm.http.HttpResponse;
import io.kestrel.udm.http.HttpSender;
import io.kestrel.udm.http.JsonIn;
import io.kestrel.udm.http.JsonOut;
import io.kestrel.udm.http.Problem;
import java.net.URI;
import java.util.List;

/** Keeps one agent registered with one NRF (TS 29.510 5.2.2). */
final class NrfRegistration {
  private static final long SECOND = 1_000_000_000;
  private static final long RETRY_NANOS = 2 * SECOND;
  private static final int USUAL_HEARTBEAT_SECONDS = 10;

  private final URI instance;
  private final NfProfile profile;

  private final Surroundings world;

  private int heartbeatSeconds = USUAL_HEARTBEAT_SECONDS;
  private boolean registered;
  private boolean complained;
  private boolean waiting;
  private boolean shownServing;
  private long dueNanos;

  NrfRegistration(URI nrf, NfProfile profile, Surroundings world) {
    instance = URI.create(nrf + "/nnrf-nfm/v1/nf-instances/" + profile.instanceId());
    this.profile = profile;

    this.world = world;
    dueNanos = world.client.nowNanos();
  }

  /** An agent that can register no phone hides, so that the core turns to another site. */
  void poll(boolean serving) {
    long nowNanos = world.client.nowNanos();
    if (waiting || (nowNanos - dueNanos < 0 && (!registered || serving == shownServing))) {
      return;
    }
    shownServing = serving;
    String status = serving ? "REGISTERED" : "UNDISCOVERABLE";
    byte[] patch =
        JsonOut.of(out ->
            out.objects(
                List.of(status),
                value -> out.put("op", "replace").put("path", "/nfStatus").put("value", value)));
    HttpSender.Outgoing request =
        registered
            ? new HttpSender.Outgoing("PATCH", instance, patch)
            : new HttpSender.Outgoing(
                "PUT", instance, profile.toJson(status, USUAL_HEARTBEAT_SECONDS));
    waiting = true;
    world.send(
        "nrf",
        Digits.NONE,
        request,
        nowNanos + RETRY_NANOS,
        response -> onResponse(response, nowNanos));
  }

  void end(Runnable done) {
    world.send(
        "nrf",
        Digits.NONE,
        new HttpSender.Outgoing("DELETE", instance, new byte[0]),
        world.client.nowNanos() + RETRY_NANOS,
        _ -> done.run());
  }

  private void onResponse(HttpResponse response, long sentNanos) {
    waiting = false;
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
