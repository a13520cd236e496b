package io.kestrel.udm;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.kestrel.agent.messages.Plmn;
import io.kestrel.aka.FiveGAka;
import io.kestrel.aka.Vector;
import io.kestrel.codec.Invariant;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServingNode;
import io.kestrel.udm.http.HttpResponse;
import io.kestrel.udm.http.JsonIn;
import io.kestrel.udm.http.Problem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.function.Consumer;

/** Nudm_UEAU (TS 29.503 5.4): vectors for 5G AKA. */
final class Ueau {
  private static final String SERVING_NETWORK = "servingNetworkName";
  private static final int AUTS_BYTES = Vector.RESYNCHRONISATION_BYTES - Vector.AUTS;

  /** An AuthenticationInfoRequest. */
  private static final class Asked implements JsonIn.Members {
    String networkName = "";
    byte[] resynchronisation = {};
    private byte[] rand = {};
    private byte[] auts = {};

    @Override
    public void read(String name, JsonIn value) throws IOException {
      if (name.equals(SERVING_NETWORK)) {
        networkName = value.text();
      } else if (name.equals("resynchronizationInfo")) {
        value.object(this::readResynchronisation);
        if (rand.length == 0 || auts.length == 0) {
          throw Problem.missing("rand or auts");
        }
        resynchronisation =
            ByteBuffer.allocate(Vector.RESYNCHRONISATION_BYTES).put(rand).put(auts).array();
      }
    }

    private void readResynchronisation(String name, JsonIn value) throws IOException {
      switch (name) {
        case "rand" -> rand = value.hex(Vector.AUTS);
        case "auts" -> auts = value.hex(AUTS_BYTES);
        default -> {}
      }
    }
  }

  private final Surroundings world;
  private String lastName = FiveGAka.nameOf(0);
  private int lastNetwork;

  Ueau(Surroundings world) {
    this.world = world;
  }

  void generate(Exchange exchange, String ueId) {
    var asked = JsonIn.readObject(exchange.request.body(), new Asked());
    int network = networkOf(asked.networkName);
    UeIds.Suci suci = UeIds.isSuci(ueId) ? UeIds.suci(ueId) : null;
    if (suci == null || !suci.isConcealed()) {
      exchange.imsi = suci == null ? UeIds.imsi(ueId) : suci.imsi();
      ask(exchange, network, asked.resynchronisation, true);
      return;
    }
    world.calls.begin(
        exchange,
        suci.reveal(),
        answer -> {
          if (answer instanceof Answer.Revealed revealed) {
            exchange.imsi = suci.imsi(revealed);
            ask(exchange, network, asked.resynchronisation, false);
          } else {
            exchange.giveUp();
          }
        });
  }

  /** An error here fails the authentication, and a split must not. So no shard is asked. */
  void confirm(Exchange exchange) {
    JsonIn.readObject(exchange.request.body(), (_, _) -> {});
    exchange.end(
        exchange.operation == ServiceOperation.CONFIRM_AUTH
            ? HttpResponse.created(exchange.uri() + "/1", exchange.request.body())
            : HttpResponse.NO_CONTENT);
  }

  private void ask(Exchange exchange, int network, byte[] resynchronisation, boolean isFirstCall) {
    long imsi = exchange.imsi;
    int abroad = world.abroad(imsi, network);
    int padded = abroad == ServingNode.NO_PLMN ? abroad : world.padded(network);
    var request = Request.Authenticate.forFiveG(imsi, network, abroad, padded, resynchronisation);
    Consumer<Answer> done =
        answer -> {
          if (answer instanceof Answer.Vectors vector) {
            exchange.end(HttpResponse.ok(resultOf(vector, imsi)));
          } else if (Refusal.ROAMING_NOT_ALLOWED.matches(answer)) {
            exchange.end(Problems.NO_VECTOR_FOR_NETWORK);
          } else {
            Problems.end(exchange, answer);
          }
        };
    if (!world.isOurs(imsi)) {
      exchange.giveUp();
    } else if (isFirstCall) {
      world.calls.begin(exchange, request, done);
    } else {
      world.calls.follow(exchange, request, done);
    }
  }

  private int networkOf(String name) {
    if (name.isEmpty()) {
      throw Problem.missing(SERVING_NETWORK);
    } else if (!name.equals(lastName)) {
      int network = Plmn.networkIn(name);
      // The keys are bound to the name's very bytes.
      if (network == Plmn.NO_NETWORK || !FiveGAka.nameOf(network).equals(name)) {
        throw new Problem(
            403,
            "SERVING_NETWORK_NOT_AUTHORIZED",
            SERVING_NETWORK + " must be 5G:mncNNN.mccNNN.3gppnetwork.org");
      }
      lastName = name;
      lastNetwork = network;
    }
    return lastNetwork;
  }

  /** Every value is digits, so nothing needs escaping. */
  private static byte[] resultOf(Answer.Vectors vector, long imsi) {
    Invariant.check(vector.eutranBytes() == Vector.FIVE_G_BYTES, "the shard has made a 5G vector");
    return ("{\"authType\":\"5G_AKA\",\"authenticationVector\":{\"avType\":\"5G_HE_AKA\",\"rand\":\""
            + hex(vector, 0, Vector.XRES)
            + "\",\"autn\":\""
            + hex(vector, Vector.AUTN, Vector.KEYS)
            + "\",\"xresStar\":\""
            + hex(vector, Vector.XRES_STAR, Vector.FIVE_G_BYTES)
            + "\",\"kausf\":\""
            + hex(vector, Vector.KEYS, Vector.XRES_STAR)
            + "\"},\"supi\":\""
            + UeIds.supi(imsi)
            + "\"}")
        .getBytes(US_ASCII);
  }

  private static String hex(Answer.Vectors vector, int start, int end) {
    return HexFormat.of().formatHex(vector.bytes(), vector.start() + start, vector.start() + end);
  }
}
