package io.kestrel.process;

import static java.util.Objects.requireNonNull;

import io.kestrel.agent.Agent;
import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.config.Address;
import io.kestrel.config.Certificates;
import io.kestrel.config.Configuration;
import io.kestrel.config.ProcessConfig;
import io.kestrel.sbi.SbiClient;
import io.kestrel.sbi.SbiListener;
import io.kestrel.sbi.SbiServer;
import io.kestrel.sbi.SbiThread;
import io.kestrel.sbi.SbiTls;
import io.kestrel.transport.HostNames;
import io.kestrel.transport.PeerCertificates;
import io.kestrel.udm.NfProfile;
import io.kestrel.udm.Udm;
import io.kestrel.udm.UdmSettings;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An agent's side of a 5G core: a UDM on each of its threads, and the listener that they share. */
final class UdmEndpoint {
  private record Part(SbiThread thread, Udm udm, SbiServer server) {}

  private final Configuration started;
  private final Threads<Part> parts = new Threads<>();
  private final SbiListener listener;

  UdmEndpoint(Configuration configuration, Address address, Threads<Agent> agents)
      throws IOException {
    started = configuration;
    SbiTls tls = loadTls(configuration);
    UdmSettings settings = requireNonNull(configuration.cluster().udm()).settings();
    ProcessConfig.Tls files = configuration.process().udmTls();
    Whereabouts where =
        Whereabouts.of(
            address.host().matches("0\\.0\\.0\\.0|::")
                ? configuration.self().host()
                : address.host(),
            files == null
                ? List.of()
                : PeerCertificates.namesOf(Certificates.in(files.certificate()).getFirst()),
            name -> HostNames.lookUp(name, 0).stream().map(InetSocketAddress::getAddress).toList());
    var profile =
        new NfProfile(
            configuration.self().name() + "." + configuration.cluster().hssHost(),
            tls != null,
            where.fqdn(),
            where.address(),
            address.port(),
            configuration.self().siteName());
    List<SbiServer> servers = new ArrayList<>();
    agents.forEach((reactor, agent) -> {
      Supplier<Part> make =
          () -> {
            var thread = new SbiThread(reactor, tls, agent.metrics().http()::countRefusal);
            var client = new SbiClient(thread, configuration.cluster().timings().deliveryNanos());
            var udm =
                new Udm(agent, settings, profile, client, servers.isEmpty(), new BufferedDrbg());
            return new Part(thread, udm, new SbiServer(thread, udm::serve));
          };
      Part part = CompletableFuture.supplyAsync(make, reactor).join();
      parts.add(reactor, part);
      servers.add(part.server);
    });
    listener = new SbiListener(address.resolve(), servers);
    parts.tell(part -> part.udm.announce());
  }

  /** Reads the certificates, and returns the step that applies them and the settings. */
  Runnable prepareReload(Configuration next) throws IOException {
    Restarts.refuseChange(
        "whether the 5G listener has udmTls",
        started,
        next,
        each -> each.process().udmTls() != null);
    SbiTls tls = loadTls(next);
    UdmSettings settings = requireNonNull(next.cluster().udm()).settings();
    AgentSettings agentSettings = next.agentSettings();
    return () ->
        parts.tell(part -> {
          part.udm.reconfigure(settings, agentSettings);
          if (tls != null) {
            part.thread.renew(tls);
          }
        });
  }

  /** Leaves the NRFs first, so that callers have somewhere else to go. */
  void stop() {
    parts.stop((part, done) -> part.udm.stop(done));
    listener.close();
    parts.stop((part, done) -> part.server.stop(done));
  }

  private static @Nullable SbiTls loadTls(Configuration configuration) throws IOException {
    ProcessConfig.Tls files = configuration.process().udmTls();
    return files == null
        ? null
        : new SbiTls(files.certificate(), files.key(), Authorities.in(files.ca()));
  }
}
