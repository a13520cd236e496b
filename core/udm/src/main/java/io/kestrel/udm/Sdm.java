package io.kestrel.udm;

import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.ServingAnswer;
import io.kestrel.protocol.Subscription;
import io.kestrel.protocol.UdmRequest;
import io.kestrel.udm.http.HttpResponse;
import io.kestrel.udm.http.JsonIn;
import io.kestrel.udm.http.JsonOut;
import io.kestrel.udm.http.Problem;
import java.io.IOException;
import java.time.Instant;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;

/** Nudm_SDM (TS 29.503 5.2): a phone's subscription, and word of its changes. */
final class Sdm {
  /** The resources that are am-data or hold it. No notice is about any other. */
  private static final Pattern WITH_AM_DATA =
      Pattern.compile("/am-data/?(\\?|$)|imsi-\\d+/?$|(dataset-names=|,|%2[Cc])AM($|[,%&])");

  /** By the name of each data set, the request that reads it alone. */
  private static final Map<String, ServiceOperation> READS =
      Map.of(
          "AM", ServiceOperation.GET_AM_DATA,
          "SMF_SEL", ServiceOperation.GET_SMF_SELECT_DATA,
          "UEC_SMF", ServiceOperation.GET_UE_CONTEXT_IN_SMF_DATA,
          "SMS_SUB", ServiceOperation.GET_SMS_DATA,
          "SMS_MNG", ServiceOperation.GET_SMS_MNG_DATA,
          "SM", ServiceOperation.GET_SM_DATA);

  /** An SdmSubscription. */
  private static final class Asked implements JsonIn.Members {
    String instanceId = "";
    String callback = "";
    List<String> resources = List.of();

    @Override
    public void read(String name, JsonIn value) throws IOException {
      switch (name) {
        case "nfInstanceId" -> instanceId = CommonData.instanceId(value);
        case "callbackReference" -> callback = value.text();
        case "monitoredResourceUris" -> resources = value.texts();
        default -> {}
      }
    }
  }

  private final Surroundings world;
  private final Senders senders;
  private final LongSupplier wallMillis;

  Sdm(Surroundings world, Senders senders, LongSupplier wallMillis) {
    this.wallMillis = wallMillis;
    this.world = world;
    this.senders = senders;
  }

  /** Answers with one data set. */
  void get(Exchange exchange, Consumer<SubscriptionData> members) {
    read(exchange, (data, out) -> out.object(_ -> members.accept(data)));
  }

  /** A set that we lack is left out, and so is one that the caller may not read by itself. */
  void getDataSets(Exchange exchange) {
    String list = exchange.request.parameter("dataset-names");
    if (list.isEmpty()) {
      throw new Problem(400, "MANDATORY_QUERY_PARAM_MISSING", "dataset-names is missing");
    }
    Set<String> names = new LinkedHashSet<>(List.of(list.split(",", -1)));
    names.removeIf(name -> {
      ServiceOperation alone = READS.get(name);
      return alone == null || !exchange.caller.mayAsk(alone, world.settings);
    });
    String slice = sliceOf(exchange);
    String dnn = dnnOf(exchange);
    read(
        exchange,
        (data, out) ->
            out.object(_ -> {
              for (String name : names) {
                switch (name) {
                  case "AM" -> out.object("amData", _ -> data.accessAndMobility());
                  case "SMF_SEL" -> out.object("smfSelData", _ -> data.smfSelection());
                  case "UEC_SMF" -> out.object("uecSmfData", _ -> data.ueContextInSmf());
                  case "SMS_SUB" -> out.object("smsSubsData", _ -> data.sms());
                  case "SMS_MNG" -> out.object("smsMngData", _ -> data.smsManagement());
                  case "SM" ->
                      out.objects(
                          "smData",
                          data.slicesFor(slice, dnn),
                          each -> data.sessionManagement(each, dnn));
                  default -> {}
                }
              }
            }));
  }

  void getSmData(Exchange exchange) {
    String slice = sliceOf(exchange);
    String dnn = dnnOf(exchange);
    read(
        exchange,
        (data, out) -> {
          List<String> slices = data.slicesFor(slice, dnn);
          if (slices.isEmpty()) {
            throw new Problem(404, "DATA_NOT_FOUND", "the subscriber has no such slice and DNN");
          }
          out.objects(slices, each -> data.sessionManagement(each, dnn));
        });
  }

  /**
   * Only the registered AMF hears of changes, for as long as it is registered. Any other caller
   * would fail the phone on an error, so it is accepted too, and another AMF is told that its
   * subscription has expired. No id names any state.
   */
  void subscribe(Exchange exchange) {
    var asked = JsonIn.readObject(exchange.request.body(), new Asked());
    String id = CommonData.required(asked.instanceId, "nfInstanceId");
    if (asked.callback.isEmpty()
        || !exchange.caller.has(NfRole.AMF)
        || (!asked.resources.isEmpty()
            && asked.resources.stream().noneMatch(WITH_AM_DATA.asPredicate()))) {
      exchange.end(created(exchange, asked, ""));
      return;
    }
    world.requireAllowed(asked.callback);
    world.calls.insist(
        exchange,
        new UdmRequest.Subscribe(
            exchange.imsi, id, asked.callback, senders.of(exchange.request, id)),
        Refusal.NOT_SERVING_NODE,
        answer -> {
          boolean stored = !(answer instanceof Answer.Refused);
          String expires = stored ? "" : Instant.ofEpochMilli(wallMillis.getAsLong()).toString();
          exchange.end(created(exchange, asked, expires));
        });
  }

  private static HttpResponse created(Exchange exchange, Asked asked, String expires) {
    return HttpResponse.created(
        exchange.uri() + "/" + asked.instanceId,
        JsonOut.ofObject(out ->
            out.put("nfInstanceId", asked.instanceId)
                .put("implicitUnsubscribe", true)
                .put("expires", expires)
                .put("callbackReference", asked.callback)
                .put("monitoredResourceUris", asked.resources)
                .put("subscriptionId", asked.instanceId)));
  }

  private void read(Exchange exchange, BiConsumer<SubscriptionData, JsonOut> value) {
    String plmn = exchange.request.parameter("plmn-id");
    int abroad =
        plmn.isEmpty()
            ? UdmRequest.Read.AS_REGISTERED
            : world.abroad(
                exchange.imsi, JsonIn.readObject(plmn, new CommonData.PlmnId()).digits());
    world.calls.insist(
        exchange,
        new UdmRequest.Read(exchange.imsi, abroad),
        answer -> {
          Subscription subscription = ((ServingAnswer.UdmData) answer).subscription();
          exchange.end(
              HttpResponse.ok(
                  JsonOut.of(out -> value.accept(new SubscriptionData(subscription, out), out))));
        });
  }

  private static String sliceOf(Exchange exchange) {
    String slice = exchange.request.parameter("single-nssai");
    return slice.isEmpty() ? "" : JsonIn.readObject(slice, new CommonData.Snssai()).key();
  }

  private static String dnnOf(Exchange exchange) {
    return exchange.request.parameter("dnn");
  }
}
