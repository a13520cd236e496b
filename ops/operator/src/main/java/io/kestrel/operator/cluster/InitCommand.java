package io.kestrel.operator.cluster;

import io.kestrel.config.setup.Deployment;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import java.util.TreeSet;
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
          "Found a cluster for 'hss restore': it keeps this private backup key, and admits no Diameter peer until 'hss cluster open'. The lost cluster's folder is closed to changes.")
  @Nullable Path backupKey;

  @Override
  public Integer call() throws Exception {
    boolean founding = !files.deployment().isFounded();
    if (backupKey != null) {
      files.deployment().foundForRestore(files.clusterFile, backupKey);
      for (Path folder : lostFolders(backupKey)) {
        supersede(folder);
      }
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

  /** The folder that commands take by default, and the one whose authority has the backup key. */
  private static Set<Path> lostFolders(Path backupKey) {
    Set<Path> folders = new TreeSet<>(Set.of(DeploymentOptions.DEFAULT_OUT.toAbsolutePath()));
    Path keyFolder = backupKey.toAbsolutePath().normalize().resolveSibling("");
    if (keyFolder.endsWith("authority")) {
      folders.add(keyFolder.resolveSibling(""));
    }
    return folders;
  }

  private void supersede(Path folder) throws IOException {
    new Deployment(folder)
        .markSupersededBy(files.deployment())
        .ifPresent(mark ->
            System.out.println(
                "made " + mark + ": no command changes that folder while this file is there"));
  }
}
