package io.kestrel.process;

import io.kestrel.agent.Agent;
import io.kestrel.agent.Switchboard;
import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Level;
import io.kestrel.config.Address;
import io.kestrel.config.ClusterConfig;
import io.kestrel.config.ConfigException;
import io.kestrel.config.Configuration;
import io.kestrel.config.Member;
import io.kestrel.protocol.Topology;
import io.kestrel.transport.Reactor;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * An agent, in a process of its own or in a node's: a core on each reactor, the Diameter listeners
 * that they share, and the admin API.
 */
final class AgentCores {
  private final Configuration started;
  private final Threads<Agent> agents = new Threads<>();
  private final DiameterEndpoint diameter;
  private final AdminEndpoint admin;
  private final @Nullable UdmEndpoint udm;

  /** Opens the links, and returns once Diameter listens, which waits for the site to catch up. */
  AgentCores(Configuration configuration, ClusterLinks links, List<Reactor> reactors)
      throws IOException, InterruptedException {
    started = configuration;
    ClusterConfig cluster = configuration.cluster();
    List<Switchboard.Line> lines = new ArrayList<>();
    for (Reactor reactor : reactors) {
      var self = configuration.self().agentEndpoint(lines.size());
      Agent agent =
          new Agent(
              self,
              cluster.topology(),
              cluster.timings(),
              configuration.agentSettings(),
              new BufferedDrbg(),
              System::currentTimeMillis,
              LoggerFactory.getLogger(Agent.class)::info);
      agent.expectAgents(firstThreads(cluster));
      agent.doubt(cluster.unprovenPeers());
      links.start(reactor, agent, self);
      agents.add(reactor, agent);
      lines.add(new Switchboard.Line(agent, reactor));
    }
    admin = new AdminEndpoint(configuration, links, agents);
    links.open();
    admin.awaitOpening();
    checkPeers(configuration);
    diameter = new DiameterEndpoint(configuration, agents, new Switchboard(lines));
    Address udmAddress = configuration.agent().udm();
    udm = udmAddress == null ? null : new UdmEndpoint(configuration, udmAddress, agents);
    admin.onOpened();
  }

  /** The condition is asked on the reactor that it is given for. */
  void dismissPeersWhile(Function<Reactor, BooleanSupplier> condition) {
    agents.forEach((reactor, agent) ->
        reactor.execute(() -> agent.dismissPeersWhile(condition.apply(reactor))));
  }

  /** Reads and checks all that a reload needs, and returns the step that applies it. */
  Runnable prepareReload(Configuration next) throws IOException {
    Restarts.refuseChange(
        "the agent's entry in the cluster file", started, next, Configuration::agent);
    Restarts.refuseChange("dataDir", started, next, each -> each.process().dataDir());
    Restarts.refuseChange(
        "whether the admin API has adminTls",
        started,
        next,
        each -> each.process().adminTls() != null);
    checkPeers(next);
    AgentSettings settings = next.agentSettings();
    if (!settings.hasNamesOf(started.agentSettings())) {
      throw new ConfigException("a change of realm or hssHost needs a restart of every agent");
    }
    Runnable reloadAdmin = admin.prepareReload(next);
    Runnable reloadDiameter = diameter.prepareReload(next);
    Runnable reloadUdm = udm == null ? () -> {} : udm.prepareReload(next);
    Topology topology = next.cluster().topology();
    return () -> {
      reloadAdmin.run();
      reloadDiameter.run();
      reloadUdm.run();
      agents.tell(agent -> {
        agent.reconfigure(topology);
        agent.expectAgents(firstThreads(next.cluster()));
        agent.doubt(next.cluster().unprovenPeers());
        agent.reconfigure(settings);
      });
    };
  }

  void setReloadRefused(boolean refused) {
    admin.setReloadRefused(refused);
  }

  private static List<Endpoint> firstThreads(ClusterConfig cluster) {
    return cluster.members().stream()
        .filter(Member::hasAgent)
        .map(member -> member.agentEndpoint(0))
        .toList();
  }

  private void checkPeers(Configuration configuration) {
    if (admin.level().atLeast(Level.V7)) {
      configuration.cluster().checkPeers();
    }
  }

  /** Sends the peers away, and returns once their requests are answered. The reactors go on. */
  void stop() throws IOException {
    admin.beginStop();
    if (udm != null) {
      udm.stop();
    }
    diameter.close();
    agents.stop(Agent::stop);
    admin.close();
  }

  List<Reactor> reactors() {
    return Stream.concat(agents.reactors().stream(), Stream.of(admin.reactor())).toList();
  }
}
