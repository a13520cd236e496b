package io.kestrel.udm;

import static io.kestrel.udm.CommonData.required;

import io.kestrel.codec.Level;
import io.kestrel.protocol.Amf;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.NodeRegistration;
import io.kestrel.protocol.PdnGateway;
import io.kestrel.protocol.RatType;
import io.kestrel.protocol.ServingAnswer;
import io.kestrel.protocol.Syntax;
import io.kestrel.protocol.UdmRequest;
import io.kestrel.udm.http.HttpResponse;
import io.kestrel.udm.http.JsonIn;
import io.kestrel.udm.http.JsonOut;
import io.kestrel.udm.http.Problem;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** Nudm_UECM (TS 29.503 5.3): who serves a phone. An answer repeats only what we have read. */
final class Uecm {
  private static final Pattern NUMBER = Pattern.compile("\\d{1,15}");

  /** An Amf3GppAccessRegistration, or its modification. */
  private static final class OfAmf implements JsonIn.Members {
    final CommonData.Guami guami = new CommonData.Guami();
    String instanceId = "";
    String callback = "";
    String ratType = "";
    boolean initial;
    boolean dual;
    boolean purged;

    @Override
    public void read(String name, JsonIn value) throws IOException {
      switch (name) {
        case "amfInstanceId" -> instanceId = CommonData.instanceId(value);
        case "deregCallbackUri" -> callback = value.text();
        case "guami" -> value.object(guami);
        case "ratType" -> ratType = value.text();
        case "initialRegistrationInd" -> initial = value.flag();
        case "drFlag", "eps5GsMobilityWoN26" -> dual |= value.flag();
        case "purgeFlag" -> purged = value.flag();
        default -> {}
      }
    }
  }

  /** An SmfRegistration. */
  private static final class OfSmf implements JsonIn.Members {
    final CommonData.Snssai slice = new CommonData.Snssai();
    final CommonData.PlmnId plmn = new CommonData.PlmnId();
    String instanceId = "";
    String dnn = "";
    String gateway = "";
    int session;
    boolean emergency;

    @Override
    public void read(String name, JsonIn value) throws IOException {
      switch (name) {
        case "smfInstanceId" -> instanceId = CommonData.instanceId(value);
        case "pduSessionId" -> session = value.number(0, 255);
        case "singleNssai" -> value.object(slice);
        case "plmnId" -> value.object(plmn);
        case "dnn" -> dnn = CommonData.domain(value);
        case "pgwFqdn" -> gateway = CommonData.domain(value);
        case "emergencyServices" -> emergency = value.flag();
        default -> {}
      }
    }
  }

  /** An SmsfRegistration. */
  private static final class OfSmsf implements JsonIn.Members {
    final CommonData.PlmnId plmn = new CommonData.PlmnId();
    String instanceId = "";
    String number = "";
    String host = "";
    String realm = "";

    @Override
    public void read(String name, JsonIn value) throws IOException {
      switch (name) {
        case "smsfInstanceId" -> instanceId = CommonData.instanceId(value);
        case "plmnId" -> value.object(plmn);
        case "smsfMAPAddress" -> number = value.text(NUMBER, "up to 15 digits");
        case "smsfDiameterAddress" -> value.object(this::readAddress);
        default -> {}
      }
    }

    private void readAddress(String name, JsonIn value) throws IOException {
      switch (name) {
        case "name" -> host = CommonData.domain(value);
        case "realm" -> realm = CommonData.domain(value);
        default -> {}
      }
    }
  }

  private final Surroundings world;
  private final Senders senders;

  Uecm(Surroundings world, Senders senders) {
    this.world = world;
    this.senders = senders;
  }

  void registerAmf(Exchange exchange) {
    var asked = JsonIn.readObject(exchange.request.body(), new OfAmf());
    long imsi = exchange.imsi;
    Amf amf =
        Amf.of(
            imsi,
            asked.guami.name(),
            required(asked.instanceId, "amfInstanceId"),
            required(asked.callback, "deregCallbackUri"));
    int restrictions = RatTypes.restrictionsOf(required(asked.ratType, "ratType"));
    world.requireAllowed(asked.callback);
    var request =
        new UdmRequest.RegisterAmf(
            imsi,
            amf,
            world.abroad(imsi, amf.plmn()),
            restrictions,
            asked.initial,
            asked.dual,
            world.isAt(Level.V10) ? RatType.of(asked.ratType) : RatType.NR,
            senders.of(exchange.request, amf.guami()));
    register(exchange, request, out -> put(out, imsi, amf, asked.ratType));
  }

  /** Only a purge changes anything that we store. */
  void updateAmf(Exchange exchange) {
    var asked = JsonIn.readObject(exchange.request.body(), new OfAmf());
    String guami = asked.guami.name();
    if (asked.purged) {
      end(
          exchange,
          new UdmRequest.PurgeAmf(exchange.imsi, guami, senders.of(exchange.request, guami)));
    } else {
      readAmf(
          exchange,
          registered -> {
            boolean same = Amf.of(registered.host()).guami().equals(guami);
            exchange.end(same ? HttpResponse.NO_CONTENT : Problems.OTHER_AMF);
          });
    }
  }

  void getAmf(Exchange exchange) {
    readAmf(
        exchange,
        registered ->
            exchange.end(
                HttpResponse.ok(
                    JsonOut.ofObject(out -> {
                      put(out, exchange.imsi, Amf.of(registered.host()), registered.radio().text());
                      out.put("purgeFlag", registered.purged());
                    }))));
  }

  /** Only its gateway is stored, which an MME needs to keep the phone's address. */
  void registerSmf(Exchange exchange) {
    var asked = JsonIn.readObject(exchange.request.body(), new OfSmf());
    HttpResponse withGateway = created(exchange, asked, asked.gateway);
    HttpResponse without = created(exchange, asked, "");
    String apn = asked.emergency ? "" : SubscriptionData.networkIdentifier(asked.dnn);
    boolean stores = asked.emergency ? world.client.level().atLeast(Level.V10) : !apn.isEmpty();
    if (asked.gateway.isEmpty() || !stores) {
      exchange.end(without);
      return;
    }
    var host = new Host(asked.gateway, Syntax.realmOf(asked.gateway));
    var request =
        new UdmRequest.StoreGateway(
            exchange.imsi,
            new PdnGateway(apn, 0, List.of(), host, ""),
            senders.of(exchange.request, asked.instanceId));
    if (asked.emergency) {
      // Nothing may fail an emergency call, so the body alone says whether it can move.
      world.calls.tryOnce(
          exchange,
          request,
          answer -> exchange.end(answer instanceof Answer.Refused ? without : withGateway));
    } else {
      world.calls.insist(exchange, request, _ -> exchange.end(withGateway));
    }
  }

  private static HttpResponse created(Exchange exchange, OfSmf asked, String gateway) {
    return HttpResponse.created(
        exchange.uri(),
        JsonOut.ofObject(out -> {
          out.put("smfInstanceId", required(asked.instanceId, "smfInstanceId"))
              .put("pduSessionId", asked.session)
              .object("singleNssai", _ -> CommonData.putSlice(out, asked.slice.key()))
              .put("dnn", asked.dnn)
              .put("pgwFqdn", gateway);
          CommonData.putPlmn(out, asked.plmn.digits());
        }));
  }

  void registerSmsf(Exchange exchange) {
    var asked = JsonIn.readObject(exchange.request.body(), new OfSmsf());
    required(asked.instanceId, "smsfInstanceId");
    String plmn = asked.plmn.digits();
    // An SRR can name it only by these.
    var host =
        new Host(
            required(asked.host, "smsfDiameterAddress.name"),
            required(asked.realm, "smsfDiameterAddress.realm"));
    register(
        exchange,
        new UdmRequest.RegisterSmsf(
            exchange.imsi,
            host,
            Digits.pack(asked.number),
            senders.of(exchange.request, asked.instanceId)),
        out -> {
          out.put("smsfInstanceId", asked.instanceId)
              .put("smsfMAPAddress", asked.number)
              .object(
                  "smsfDiameterAddress",
                  _ -> out.put("name", asked.host).put("realm", asked.realm));
          CommonData.putPlmn(out, plmn);
        });
  }

  void deregisterSmsf(Exchange exchange) {
    end(
        exchange,
        new UdmRequest.ReleaseSmsf(
            exchange.imsi, senders.of(exchange.request, exchange.caller.name())));
  }

  private void register(Exchange exchange, UdmRequest request, Consumer<JsonOut> members) {
    world.calls.insist(
        exchange,
        request,
        answer -> {
          byte[] stored = JsonOut.ofObject(members);
          exchange.end(
              ((ServingAnswer.NodeStored) answer).created()
                  ? HttpResponse.created(exchange.uri(), stored)
                  : HttpResponse.ok(stored));
        });
  }

  private void end(Exchange exchange, UdmRequest request) {
    world.calls.insist(exchange, request, _ -> exchange.end(HttpResponse.NO_CONTENT));
  }

  private void readAmf(Exchange exchange, Consumer<NodeRegistration> done) {
    world.calls.insist(
        exchange,
        new UdmRequest.Read(exchange.imsi, UdmRequest.Read.AS_REGISTERED),
        answer -> {
          NodeRegistration amf = ((ServingAnswer.UdmData) answer).amf();
          if (amf == null) {
            throw new Problem(404, "CONTEXT_NOT_FOUND", "no AMF is registered");
          }
          done.accept(amf);
        });
  }

  private static void put(JsonOut out, long imsi, Amf amf, String ratType) {
    out.put("amfInstanceId", amf.instanceId())
        .put("deregCallbackUri", Amf.uri(imsi, amf.callback()))
        .object("guami", _ -> CommonData.putPlmn(out.put("amfId", amf.amfId()), amf.plmn()))
        .put("ratType", ratType);
  }
}
