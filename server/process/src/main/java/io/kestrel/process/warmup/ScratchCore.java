package io.kestrel.process.warmup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kestrel.agent.Agent;
import io.kestrel.agent.settings.AddressRange;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Timings;
import io.kestrel.sbi.SbiClient;
import io.kestrel.sbi.SbiListener;
import io.kestrel.sbi.SbiServer;
import io.kestrel.sbi.SbiThread;
import io.kestrel.transport.Reactor;
import io.kestrel.udm.NfProfile;
import io.kestrel.udm.Udm;
import io.kestrel.udm.UdmSettings;
import io.kestrel.udm.http.HttpSender;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URLEncoder;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * A 5G core for the scratch cluster's agent. Each of its phones authenticates, registers at one of
 * two AMFs and reads its data, again and again. The agent's own listener answers the notices.
 */
final class ScratchCore {
  private static final int PHONES = 16;

  private final AtomicInteger registrations;
  private final Reactor thread;
  private final SbiClient client;
  private final String root;

  private record Step(String method, String path, String body) {}

  /** Call it from outside the threads. */
  ScratchCore(
      Agent agent,
      Reactor agentThread,
      Reactor thread,
      RandomGenerator random,
      AtomicInteger registrations)
      throws IOException {
    this.thread = thread;
    this.registrations = registrations;
    InetAddress loopback = InetAddress.ofLiteral("127.0.0.1");
    var settings =
        new UdmSettings(List.of(), List.of(AddressRange.parse("127.0.0.1")), List.of(), List.of());
    Supplier<SbiServer> serve =
        () -> {
          var sockets = new SbiThread(agentThread, null, _ -> {});
          var udm =
              new Udm(
                  agent,
                  settings,
                  new NfProfile("", false, "", "", 0, ""),
                  clientOn(sockets),
                  false,
                  random);
          udm.announce();
          return new SbiServer(sockets, udm::serve);
        };
    var listener =
        new SbiListener(
            new InetSocketAddress(loopback, 0),
            List.of(CompletableFuture.supplyAsync(serve, agentThread).join()));
    root = "http://127.0.0.1:" + listener.address().getPort();
    client =
        CompletableFuture.supplyAsync(() -> clientOn(new SbiThread(thread, null, _ -> {})), thread)
            .join();
  }

  void start() {
    for (int phone = 0; phone < PHONES; phone++) {
      int first = phone;
      thread.execute(() -> play(first));
    }
  }

  private void play(int round) {
    String supi = "imsi-" + Digits.unpack(WarmUp.FIRST_IMSI + round % WarmUp.SUBSCRIBERS);
    int amf = round / WarmUp.SUBSCRIBERS % 2;
    String plmn = "{'mcc':'001','mnc':'01'}";
    String callback = root + "/amf" + amf + "/" + supi;
    String sdm = "/nudm-sdm/v2/" + supi;
    List<Step> steps =
        List.of(
            new Step(
                "POST",
                "/nudm-ueau/v1/suci-0-001-01-0-0-0-"
                    + supi.substring("imsi-00101".length())
                    + "/security-information/generate-auth-data",
                "{'servingNetworkName':'5G:mnc001.mcc001.3gppnetwork.org'}"),
            new Step("POST", "/nudm-ueau/v1/" + supi + "/auth-events", "{'success':true}"),
            new Step(
                "PUT",
                "/nudm-uecm/v1/" + supi + "/registrations/amf-3gpp-access",
                "{'amfInstanceId':'%d','deregCallbackUri':'%s','ratType':'NR','guami':{'plmnId':%s,'amfId':'00000%d'}}"
                    .formatted(amf, callback, plmn, amf)),
            new Step(
                "GET",
                sdm
                    + "?dataset-names=AM,SMF_SEL&plmn-id="
                    + URLEncoder.encode(plmn.replace('\'', '"'), UTF_8),
                ""),
            new Step(
                "POST",
                sdm + "/sdm-subscriptions",
                "{'nfInstanceId':'%d','callbackReference':'%s'}".formatted(amf, callback)),
            new Step("GET", sdm + "/sm-data?dnn=internet", ""));
    take(steps.iterator(), round);
  }

  private void take(Iterator<Step> steps, int round) {
    if (!steps.hasNext()) {
      registrations.incrementAndGet();
      play(round + PHONES);
      return;
    }
    Step step = steps.next();
    client.send(
        new HttpSender.Outgoing(
            step.method,
            URI.create(root + step.path),
            step.body.replace('\'', '"').getBytes(UTF_8)),
        thread.nowNanos() + Timings.DEFAULT.callNanos(),
        response -> {
          if (response.isSuccess()) {
            take(steps, round);
          } else {
            thread.executeIn(Timings.TICK_NANOS, () -> play(round + PHONES));
          }
        });
  }

  private static SbiClient clientOn(SbiThread sockets) {
    return new SbiClient(sockets, Timings.DEFAULT.deliveryNanos());
  }
}
