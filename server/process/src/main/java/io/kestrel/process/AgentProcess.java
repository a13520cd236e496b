package io.kestrel.process;

import io.kestrel.config.Configuration;
import io.kestrel.config.setup.PrivateFiles;
import io.kestrel.process.warmup.WarmUp;
import io.kestrel.transport.Reactor;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;

/** An agent on its own, for hosts that are to hold no subscriber's keys. */
final class AgentProcess implements Service {
  private final ClusterLinks links;
  private final List<Reactor> reactors;
  private final AgentCores agent;

  AgentProcess(Configuration configuration) throws IOException, InterruptedException {
    links = new ClusterLinks(configuration);
    PrivateFiles.createFolder(configuration.process().dataDir());
    WarmUp.run(
        configuration.process().dataDir().resolve("warm-up"),
        BufferedDrbg::new,
        () -> 0,
        configuration.cluster().udm() != null);
    reactors =
        IntStream.range(0, configuration.agent().threads())
            .mapToObj(thread -> new Reactor("agent-" + thread).paced())
            .toList();
    agent = new AgentCores(configuration, links, reactors);
  }

  @Override
  public void reload(Configuration next) throws IOException {
    Runnable reloadAgent = agent.prepareReload(next);
    links.reload(next);
    reloadAgent.run();
  }

  @Override
  public void setReloadRefused(boolean refused) {
    agent.setReloadRefused(refused);
  }

  @Override
  public void stop() throws IOException {
    agent.stop();
    reactors.forEach(Reactor::close);
  }

  @Override
  public List<Reactor> reactors() {
    return agent.reactors();
  }
}
