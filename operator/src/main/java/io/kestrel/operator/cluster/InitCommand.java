package io.kestrel.operator.cluster;

import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code hss init}. */
@Command(
    name = "init",
    description = {
      "Make each host's configuration, certificates and keys from a cluster file.",
      "Run again, it adds what is missing and replaces no key."
    })
public final class InitCommand implements Callable<Integer> {
  @Mixin DeploymentOptions files = new DeploymentOptions();

  @Override
  public Integer call() throws Exception {
    files.update();
    System.out.println(
        "Keep a private copy of "
            + files.out.resolve("authority")
            + ": no disk can be read without its master key, and no backup without its backup.key.");
    return 0;
  }
}
