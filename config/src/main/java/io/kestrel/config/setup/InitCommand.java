package io.kestrel.config.setup;

import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code hss init}. */
@Command(
    name = "init",
    description = {
      "Make each host's configuration, certificates and keys from a cluster file.",
      "Run again, it adds what is missing and replaces no key."
    })
@SuppressWarnings("NullAway.Init") // picocli fills the fields in.
public final class InitCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin DeploymentOptions options;

  @Override
  public Integer call() throws Exception {
    var out = spec.commandLine().getOut();
    options.update(out);
    out.println(
        "Keep a private copy of "
            + options.out.resolve("authority")
            + ": without its master key, no data or backup can be read.");
    return 0;
  }
}
