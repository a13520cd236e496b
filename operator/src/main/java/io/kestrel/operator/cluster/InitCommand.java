package io.kestrel.operator.cluster;

import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code hss init}. */
@Command(
    name = "init",
    description = {
      "Make each host's configuration, certificates and keys from a cluster file.",
      "Run again, it adds what is missing and replaces no key."
    })
public final class InitCommand implements Callable<Integer> {
  @Mixin DeploymentOptions files = new DeploymentOptions();

  @Option(
      names = "--restoring",
      paramLabel = "BACKUP_KEY",
      description =
          "Found a cluster for 'hss restore': it keeps this private backup key, and admits no Diameter peer until 'hss cluster open'.")
  @Nullable Path backupKey;

  @Override
  public Integer call() throws Exception {
    boolean founding = !files.deployment().isFounded();
    if (backupKey != null) {
      files.deployment().foundForRestore(files.clusterFile, backupKey);
    }
    files.update();
    Path folder = files.out.toAbsolutePath();
    System.out.println(
        founding
            ? "Founded a NEW cluster in "
                + folder
                + ", with new keys. It cannot read another cluster's disks or join its processes."
                + " To change a cluster that exists, copy nothing, and run this with --out and that cluster's folder."
            : "Updated the cluster in " + folder + ". Its keys are unchanged.");
    if (backupKey != null) {
      System.out.println(
          "It admits no Diameter peer yet. Start it, and run 'hss restore' and then 'hss cluster open'.");
    }
    System.out.println(
        "Keep a private copy of "
            + files.out.resolve("authority")
            + ": no disk can be read without its master key, and no backup without its backup.key.");
    return 0;
  }
}
