package io.kestrel.process;

import io.kestrel.codec.Endpoint;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

/** {@code hss agent}. */
@Command(name = "agent", description = "Runs an agent, which serves Diameter and the admin API.")
public final class AgentCommand implements Callable<Integer> {
  @Mixin Lifecycle lifecycle = new Lifecycle();

  @Override
  public Integer call() throws IOException, InterruptedException {
    lifecycle.run(Endpoint.Role.AGENT, AgentProcess::new);
    return ExitCode.OK;
  }
}
