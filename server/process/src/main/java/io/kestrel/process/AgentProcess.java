package io.kestrel.process;

import io.kestrel.agent.Agent;
import io.kestrel.agent.Switchboard;
import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.config.ClusterConfig;
import io.kestrel.config.ConfigException;
import io.kestrel.config.Configuration;
import io.kestrel.config.setup.PrivateFiles;
import io.kestrel.process.warmup.WarmUp;
import io.kestrel.protocol.Topology;
import io.kestrel.transport.Reactor;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/** An agent: independent cores that share the Diameter listeners, and the admin API. */
final class AgentProcess implements Service {
  private final Configuration started;
  private final ClusterLinks links;
  private final Threads<Agent> agents = new Threads<>();
  private final DiameterEndpoint diameter;
  private final AdminEndpoint admin;

  AgentProcess(Configuration configuration) throws IOException {
    started = configuration;
    ClusterConfig cluster = configuration.cluster();
    links = new ClusterLinks(configuration);
    PrivateFiles.createFolder(configuration.process().dataDir());
    WarmUp.run(configuration.process().dataDir().resolve("warm-up"), BufferedDrbg::new);
    List<Switchboard.Line> lines = new ArrayList<>();
    for (int thread = 0; thread < configuration.agent().threads(); thread++) {
      Reactor reactor = new Reactor("agent-" + thread);
      Agent agent =
          new Agent(
              configuration.self().endpoint(thread),
              cluster.topology(),
              cluster.timings(),
              configuration.agentSettings(),
              new BufferedDrbg(),
              System::currentTimeMillis,
              LoggerFactory.getLogger(Agent.class)::info);
      links.start(reactor, agent, thread);
      agents.add(reactor, agent);
      lines.add(new Switchboard.Line(agent, reactor));
    }
    admin = new AdminEndpoint(configuration, links, agents);
    diameter = new DiameterEndpoint(configuration, agents, new Switchboard(lines));
    links.dial();
  }

  @Override
  public void reload(Configuration next) throws IOException {
    Restarts.refuseChange("its entry in the cluster file", started, next, Configuration::agent);
    Restarts.refuseChange("dataDir", started, next, each -> each.process().dataDir());
    AgentSettings settings = next.agentSettings();
    if (!settings.hasNamesOf(started.agentSettings())) {
      throw new ConfigException("a change of realm or hssHost needs a restart of every agent");
    }
    Runnable reloadAdmin = admin.prepareReload(next);
    Runnable reloadDiameter = diameter.prepareReload(next);
    links.reload(next);
    reloadAdmin.run();
    reloadDiameter.run();
    Topology topology = next.cluster().topology();
    agents.tell(agent -> {
      agent.reconfigure(topology);
      agent.reconfigure(settings);
    });
  }

  @Override
  public void stop() throws IOException {
    diameter.close();
    agents.stop(Agent::stop);
    admin.close();
  }

  @Override
  public List<Reactor> reactors() {
    return Stream.concat(agents.reactors().stream(), Stream.of(admin.reactor())).toList();
  }
}
