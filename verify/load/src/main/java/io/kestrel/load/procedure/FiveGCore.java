package io.kestrel.load.procedure;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.check.Event;
import io.kestrel.check.Outcome;
import io.kestrel.check.Procedure;
import io.kestrel.check.TestSubscribers;
import io.kestrel.load.measure.Kind;
import io.kestrel.load.measure.Ledger;
import io.kestrel.load.socket.Http2;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A pool's AMFs, each with its AUSF. They make the requests that Open5GS's do, and accept every
 * notice. Their numbers follow those of the MMEs.
 */
public final class FiveGCore implements AutoCloseable {
  /** One for each way to date a request, at each of three sites. */
  public static final int AMFS = 9;

  private static final String ID_HEAD = "00000000-0000-4000-8000-";
  private static final Pattern ID = Pattern.compile(ID_HEAD + "0{7}(\\d{5})");
  private static final Pattern NOTICE =
      Pattern.compile("/amf-(\\d{1,5})/imsi-001010(\\d{9})/dereg-notify");
  private static final Set<String> MOVES =
      Set.of(
          "UE_INITIAL_REGISTRATION",
          "UE_REGISTRATION_AREA_CHANGE",
          "5GS_TO_EPS_MOBILITY",
          "5GS_TO_EPS_MOBILITY_UE_INITIAL_REGISTRATION");

  private final Pool pool;
  private final Http2 http;
  private final String callbacks;
  private final int firstNumber;
  private final List<SbiClient> amfs = new ArrayList<>();
  private final List<Ausf> ausfs = new ArrayList<>();

  /** Takes each site's UDMs, and what runs tasks on the pool's thread. */
  public FiveGCore(Pool pool, List<List<InetSocketAddress>> udms, Executor thread)
      throws IOException {
    this.pool = pool;
    firstNumber = pool.mmes().getLast().number() + 1;
    http = new Http2(thread);
    for (int i = 0; i < AMFS; i++) {
      SbiClient.Dating dating = SbiClient.Dating.values()[i / 3];
      amfs.add(new SbiClient(pool, http, udms, i, dating));
      ausfs.add(new Ausf(pool, new SbiClient(pool, http, udms, i, dating), firstNumber));
    }
    callbacks = http.listen(this::onCallback);
  }

  static String supi(int subscriber) {
    return "imsi-" + TestSubscribers.imsi(subscriber);
  }

  static String instanceId(int number) {
    return ID_HEAD + Long.toString(1_000_000_000_000L + number).substring(1);
  }

  /** Authenticates a phone, registers it, and fetches its data. That is also timed as a whole. */
  public void attach(int amf, int subscriber, boolean dual, Runnable done) {
    Ledger ledger = pool.meter().ledger();
    long dueNanos = pool.nowNanos();
    Consumer<Boolean> end =
        success -> {
          int site = amf % pool.sites();
          pool.meter()
              .ended(ledger, Kind.ATTACH_5G, site, dueNanos, pool.nowNanos(), success, false);
          done.run();
        };
    Runnable fetch = () -> fetchData(amf, subscriber, end);
    ausfs
        .get(amf)
        .authenticate(
            subscriber, then(() -> register(amf, subscriber, true, dual, then(fetch, end)), end));
  }

  public void register(
      int amf, int subscriber, boolean initial, boolean dual, Consumer<Boolean> done) {
    int number = firstNumber + amf;
    String body =
        """
        {"amfInstanceId":"%s","deregCallbackUri":"%s/dereg-notify","ratType":"NR",\
        "guami":{"plmnId":{"mcc":"001","mnc":"01"},"amfId":"%06x"},\
        "initialRegistrationInd":%b,"drFlag":%b}\
        """
            .formatted(instanceId(number), callback(amf, subscriber), number, initial, dual);
    var put =
        new SbiRequest(pool, subscriber, Kind.AMF_PUT, "PUT", registration(subscriber), body, done);
    put.party = number;
    put.procedures =
        dual
            ? List.of(Procedure.REGISTER_AMF)
            : List.of(Procedure.REGISTER_AMF, Procedure.DISPLACE_MME);
    amfs.get(amf).send(put);
  }

  /** Asks a site which AMF has the phone. */
  public void query(int site, int subscriber, Runnable done) {
    var get =
        new SbiRequest(
            pool, subscriber, Kind.AMF_GET, "GET", registration(subscriber), "", _ -> done.run());
    get.procedures = List.of(Procedure.QUERY_AMF);
    get.value = FiveGCore::amfIn;
    amfs.get(pool.random().nextInt(AMFS)).send(get, site);
  }

  @Override
  public void close() {
    http.close();
  }

  private void fetchData(int amf, int subscriber, Consumer<Boolean> done) {
    String root = "/nudm-sdm/v2/" + supi(subscriber);
    String subscription =
        """
        {"nfInstanceId":"%s","callbackReference":"%s/sdmsubscription-notify",\
        "monitoredResourceUris":["%s/am-data"]}\
        """
            .formatted(instanceId(firstNumber + amf), callback(amf, subscriber), root);
    SbiClient client = amfs.get(amf);
    var third =
        new SbiRequest(
            pool, subscriber, Kind.SDM, "POST", root + "/sdm-subscriptions", subscription, done);
    var second =
        get(subscriber, root + "/ue-context-in-smf-data", then(() -> client.send(third), done));
    var first =
        get(subscriber, root + "?dataset-names=AM,SMF_SEL", then(() -> client.send(second), done));
    String gpsi = "msisdn-" + TestSubscribers.msisdn(subscriber);
    first.value =
        (status, json) ->
            status == 200 && json.at("/amData/gpsis/0").asText().equals(gpsi) ? 0 : null;
    client.send(first);
  }

  private SbiRequest get(int subscriber, String path, Consumer<Boolean> done) {
    return new SbiRequest(pool, subscriber, Kind.SDM, "GET", path, "", done);
  }

  private static Consumer<Boolean> then(Runnable next, Consumer<Boolean> end) {
    return success -> {
      if (success) {
        next.run();
      } else {
        end.accept(false);
      }
    };
  }

  private static @Nullable Integer amfIn(int status, JsonNode json) {
    if (status == 404 && json.path("cause").asText().equals("CONTEXT_NOT_FOUND")) {
      return Event.NO_AMF;
    } else if (status != 200) {
      return null;
    }
    Matcher id = ID.matcher(json.path("amfInstanceId").asText());
    return id.matches() ? Math.min(Integer.parseInt(id.group(1)), Event.MAX_MME) : Event.MAX_MME;
  }

  private static String registration(int subscriber) {
    return "/nudm-uecm/v1/" + supi(subscriber) + "/registrations/amf-3gpp-access";
  }

  private String callback(int amf, int subscriber) {
    return callbacks + "/amf-" + (firstNumber + amf) + "/" + supi(subscriber);
  }

  private void onCallback(Http2.Request request) {
    Matcher notice = NOTICE.matcher(request.path());
    int subscriber = notice.matches() ? Integer.parseInt(notice.group(2)) : -1;
    if (!pool.subscribers().contains(subscriber)) {
      pool.meter().ledger().count("other callbacks");
      return;
    }
    pool.meter().ledger().count("deregistrations");
    boolean isMove = MOVES.contains(SbiClient.parse(request.body()).path("deregReason").asText());
    pool.end(
        pool.begin(Procedure.DEREGISTER_AMF, subscriber, Integer.parseInt(notice.group(1)), 0),
        isMove ? Outcome.SUCCESS : Outcome.WRONG,
        0);
  }
}
