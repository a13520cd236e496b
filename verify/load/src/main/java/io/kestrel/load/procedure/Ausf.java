package io.kestrel.load.procedure;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.aka.FiveGAka;
import io.kestrel.aka.Vector;
import io.kestrel.check.Event;
import io.kestrel.check.Freshness;
import io.kestrel.check.Outcome;
import io.kestrel.check.Procedure;
import io.kestrel.check.Sims;
import io.kestrel.load.measure.Kind;
import io.kestrel.load.socket.Http2.Response;
import java.time.Instant;
import java.util.HexFormat;
import java.util.function.Consumer;

/** An AUSF (TS 29.503 5.4). Its vectors come from a lane, so they are checked as an AIR's are. */
final class Ausf {
  private static final HexFormat HEX = HexFormat.of();

  /** 1000 × MCC + MNC. */
  private static final int HOME = 1001;

  private static final String FIELDS =
      "\"servingNetworkName\":\"%s\",\"ausfInstanceId\":\"%s\""
          .formatted(FiveGAka.nameOf(HOME), FiveGCore.instanceId(0));

  private final Pool pool;
  private final SbiClient client;
  private final int party;

  /** All of 5G counts as one MME, which is this party. */
  Ausf(Pool pool, SbiClient client, int party) {
    this.pool = pool;
    this.client = client;
    this.party = party;
  }

  /** Challenges the SIM, with at most one resynchronisation, and reports a success to the UDM. */
  void authenticate(int subscriber, Consumer<Boolean> done) {
    String name =
        switch (pool.random().nextInt(4)) {
          case 0 -> Suci.ofNullScheme(subscriber);
          case 1 -> Suci.ofProfileA(subscriber);
          default -> FiveGCore.supi(subscriber);
        };
    client.send(new Fetch(subscriber, name, "", done));
  }

  private final class Fetch extends SbiClient.Call {
    private final int subscriber;
    private final String name;
    private final boolean resynchronises;
    private final Consumer<Boolean> done;
    private final byte[] vector = new byte[Vector.FIVE_G_BYTES];
    private long call;
    private long sqn;

    Fetch(int subscriber, String name, String refusal, Consumer<Boolean> done) {
      super(
          Kind.VECTOR_5G,
          "POST",
          "/nudm-ueau/v1/" + name + "/security-information/generate-auth-data",
          "{" + FIELDS + refusal + "}");
      this.subscriber = subscriber;
      this.name = name;
      this.done = done;
      resynchronises = !refusal.isEmpty();
    }

    @Override
    void transmitting(int site) {
      Procedure procedure = resynchronises ? Procedure.RESYNCHRONISE : Procedure.AUTHENTICATE;
      call = pool.begin(procedure, subscriber, party, site);
    }

    @Override
    boolean isSetback(Response response) {
      boolean failed = !response.isAnswer() || response.status() == SbiClient.BUSY;
      if (failed) {
        pool.end(call, Outcome.IN_DOUBT, response.status());
        call = Exchange.NO_CALL;
      }
      return failed;
    }

    @Override
    boolean read(Response response, JsonNode body) {
      if (call == Exchange.NO_CALL) {
        return false;
      }
      JsonNode found = body.path("authenticationVector");
      if (response.status() != 200
          || !body.path("supi").asText().equals(FiveGCore.supi(subscriber))
          || !copy(found.path("rand"), 0, Vector.XRES)
          || !copy(found.path("autn"), Vector.AUTN, Vector.KEYS)
          || !copy(found.path("kausf"), Vector.KEYS, Vector.XRES_STAR)
          || !copy(found.path("xresStar"), Vector.XRES_STAR, Vector.FIVE_G_BYTES)) {
        pool.end(call, Outcome.WRONG, response.status());
        return false;
      }
      sqn = pool.sims().verifyFiveG(subscriber, HOME, vector);
      pool.add(new Event.Vectors(pool.nowNanos(), call, new long[] {sqn}));
      return sqn != Sims.FORGED;
    }

    @Override
    void onEnded(boolean success) {
      if (!success) {
        done.accept(false);
        return;
      }
      Freshness verdict = pool.sims().challenge(subscriber, sqn);
      pool.add(new Event.Challenged(pool.nowNanos(), subscriber, sqn, verdict, resynchronises));
      if (verdict == Freshness.FRESH) {
        confirm();
      } else if (resynchronises) {
        done.accept(false);
      } else {
        pool.meter().ledger().count("resynchronisations on 5G");
        byte[] info = pool.sims().resynchronisation(subscriber, vector, 0);
        String refusal =
            ",\"resynchronizationInfo\":{\"rand\":\"%s\",\"auts\":\"%s\"}"
                .formatted(
                    HEX.formatHex(info, 0, Vector.AUTS),
                    HEX.formatHex(info, Vector.AUTS, info.length));
        client.send(new Fetch(subscriber, name, refusal, done));
      }
    }

    private void confirm() {
      String event =
          "{%s,\"nfInstanceId\":\"%s\",\"success\":true,\"authType\":\"5G_AKA\",\"timeStamp\":\"%s\"}"
              .formatted(FIELDS, FiveGCore.instanceId(0), Instant.now());
      String target = "/nudm-ueau/v1/" + FiveGCore.supi(subscriber) + "/auth-events";
      client.send(new SbiRequest(pool, subscriber, Kind.AUTH_EVENT, "POST", target, event, done));
    }

    private boolean copy(JsonNode field, int from, int to) {
      String text = field.asText();
      if (text.length() != 2 * (to - from) || !text.chars().allMatch(HexFormat::isHexDigit)) {
        return false;
      }
      System.arraycopy(HEX.parseHex(text), 0, vector, from, to - from);
      return true;
    }
  }
}
