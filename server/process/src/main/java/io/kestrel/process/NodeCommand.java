package io.kestrel.process;

import io.kestrel.codec.Endpoint;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code hss node}. */
@Command(
    name = "node",
    description = "Runs a node, which holds subscribers, and as a rule an agent too.")
public final class NodeCommand implements Callable<Integer> {
  @Mixin Lifecycle lifecycle = new Lifecycle();

  @Option(
      names = "--create",
      description = "Founds a new cluster. Give it to every node at the very first start alone. ")
  boolean create;

  @Override
  public Integer call() throws IOException, InterruptedException {
    lifecycle.run(Endpoint.Role.NODE, configuration -> new NodeProcess(configuration, create));
    return ExitCode.OK;
  }
}
