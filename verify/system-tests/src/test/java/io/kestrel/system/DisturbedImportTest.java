package io.kestrel.system;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.api.RowStanding;
import io.kestrel.config.setup.PrivateFiles;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.StaticAddress;
import io.kestrel.protocol.Subscriber;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The cluster changes under an import. */
@Timeout(60)
class DisturbedImportTest {
  private static final String KEY = "3".repeat(32);
  private static final String IMSI = "001010000000001";
  private static final int CARDS = 20;

  private final StringWriter printed = new StringWriter();
  private Path work;
  private PlayedCluster cluster;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    work = folder;
    cluster = new PlayedCluster(folder);
    for (String name : List.of("srsran-qci7", "home")) {
      boolean roaming = !name.equals("home");
      cluster.profiles.put(
          name, new Profile(name, 1, 1, 0, roaming, true, 0, Profile.DEFAULT.apns()));
    }
  }

  @AfterEach
  void stop() throws IOException {
    cluster.close();
  }

  @Test
  void aResumeIsRefusedAfterAWaiver() throws IOException {
    Path file = interruptedImport();
    cluster.waive(1);
    assertThat(run(file, "--resume")).isOne();
    assertThat(printed.toString()).contains("a waiver");
  }

  @Test
  void andInAClusterThatWasFoundedFromTheSameFiles() throws IOException {
    Path file = interruptedImport();
    cluster.foundAnew();
    assertThat(run(file, "--resume")).isOne();
    assertThat(printed.toString()).contains("the cluster is another");
  }

  @Test
  void butNotInTheSameCluster() throws IOException {
    assertThat(run(interruptedImport(), "--resume")).as(printed::toString).isZero();
    assertThat(cluster.subscribers).hasSize(CARDS);
  }

  @Test
  void andAfterItsOpHasBeenCorrected() throws IOException {
    Path op = Files.writeString(work.resolve("op.hex"), KEY);
    Path file = interruptedImport("--op-file=" + op);
    Files.writeString(op, "4".repeat(32));
    assertThat(run(file, "--resume", "--op-file=" + op)).isOne();
    assertThat(printed.toString()).contains("the options have changed");
  }

  @Test
  void aResumeSkipsNoRowThatASecondWaiverLostInAnotherPartition() throws IOException {
    cluster.waive(0);
    Path file = interruptedImport();
    cluster.waive(1);
    if (run(file, "--resume") == 0) {
      assertThat(cluster.subscribers.size()).as(printed.toString()).isEqualTo(CARDS);
    }
  }

  @Test
  void anUpdateChangesAProfileButLiftsNoEarlierBanOnRoaming() throws IOException {
    putOn("default");
    assertThat(updateToQci7()).as(printed::toString).isEqualTo("srsran-qci7");
    putOn("home");
    assertThat(updateToQci7()).as(printed::toString).isEqualTo("home");
  }

  @Test
  void anUpdateLiftsNoBanOnRoamingThatIsSetAfterItsRead() throws IOException {
    putOn("default");
    banRoamingAfterTheNextRead();
    assertThat(updateToQci7()).as(printed::toString).isEqualTo("home");
  }

  @Test
  void norOneOnASubscriberThatIsAddedAfterItsRead() throws IOException {
    banRoamingAfterTheNextRead();
    assertThat(updateToQci7()).as(printed::toString).isEqualTo("home");
    assertThat(printed.toString()).contains("got the profile 'home'", "1 refused");
  }

  @Test
  void norDoesALaterRowForTheSameImsi() throws IOException {
    putOn("default");
    banRoamingAfterTheNextRead();
    assertThat(updateTo(7, 9)).as(printed::toString).isEqualTo("home");
  }

  @Test
  void anUpdateAddsNobodyWhoIsDeletedAfterItsRead() throws IOException {
    putOn("srsran-qci7");
    afterTheNextRead(cluster.subscribers::clear);
    assertThat(runUpdate(row(IMSI, 7))).isOne();
    assertThat(cluster.subscribers).as(printed::toString).isEmpty();
  }

  @Test
  void anUpdateDropsNoAddressThatIsGivenAfterItsRead() throws IOException {
    putOn("default");
    var address = new StaticAddress("internet", "2001:db8::1");
    afterTheNextRead(() -> putOn("default", address));
    runUpdate(row(IMSI, 9).replace("dynamic", "10.0.0.1"));
    assertThat(stored().staticAddresses()).as(printed::toString).containsExactly(address);
  }

  @Test
  void theLastOfManyAddressesWins() throws IOException {
    putOn("default");
    String rows =
        IntStream.rangeClosed(1, 30)
            .mapToObj(i -> row(IMSI, 9).replace("dynamic", "10.0.0." + i))
            .collect(Collectors.joining());
    assertThat(runUpdate(rows)).as(printed::toString).isZero();
    assertThat(stored().staticAddresses())
        .containsExactly(new StaticAddress("internet", "10.0.0.30"));
  }

  @Test
  void aChangeOfAnotherFieldRefusesNoRow() throws IOException {
    putOn("default");
    afterTheNextRead(() -> putOn("default"));
    assertThat(updateToQci7()).as(printed::toString).isEqualTo("srsran-qci7");
  }

  @Test
  void anUpdateWaitsForBusyProfilesToo() throws IOException {
    putOn("default");
    afterTheNextRead(() -> cluster.refusedProfileReads.set(12));
    assertThat(updateToQci7()).as(printed::toString).isEqualTo("srsran-qci7");
  }

  @Test
  void aRowThatKeepsItsProfileUndoesNoChangeSinceItsRead() throws IOException {
    putOn("default");
    banRoamingAfterTheNextRead();
    assertThat(updateTo(9)).as(printed::toString).isEqualTo("home");
  }

  @Test
  void theLastRowOfAnImsiWinsThoughItSaysWhatIsStored() throws IOException {
    putOn("default");
    assertThat(updateTo(7, 9)).as(printed::toString).isEqualTo("default");
  }

  @Test
  void soDoesThatOfANewImsiInALaterBatch() throws IOException {
    String others =
        IntStream.range(2, RowStanding.MAX_ROWS)
            .mapToObj(i -> row("0010172%08d".formatted(i), 9))
            .collect(Collectors.joining());
    assertThat(update(row(IMSI, 9) + others + row(IMSI, 7) + row(IMSI, 9)))
        .as(printed::toString)
        .isEqualTo("default");
  }

  /** What it remembers of earlier rows is bounded, even if each has its own address. */
  @Test
  @Timeout(300)
  void aLongUpdateFitsASmallHeap() throws Exception {
    Path file = work.resolve("user_db.csv");
    Files.write(
        file,
        IntStream.range(0, 300_000)
            .mapToObj(i ->
                row("0010172%08d".formatted(i), 9)
                    .replace("dynamic\n", "10.%d.%d.%d".formatted(i >> 16, i >> 8 & 255, i & 255)))
            .toList());
    Path token = work.resolve("token");
    PrivateFiles.write(token, PlayedCluster.TOKEN);
    Path output = work.resolve("output");
    Process command =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx96m",
                "-XX:+ExitOnOutOfMemoryError",
                "--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                "io.kestrel.cli.Hss",
                "import",
                "--update",
                "--format=srsran",
                "--rate=0",
                "--admin=" + cluster.admin(),
                "--token-file=" + token,
                file.toString())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      command.waitFor();
    } finally {
      command.destroyForcibly();
    }
    assertThat(output).content().contains("300,000 added");
  }

  @Test
  void aDryRunShowsWhatStaysAsStored() throws IOException {
    putOn("srsran-qci7");
    run(
        Files.writeString(work.resolve("user_db.csv"), row(IMSI, 7)),
        "--update",
        "--format=srsran",
        "--show");
    assertThat(printed.toString()).contains("profile=as-stored", "addresses=as-stored");
  }

  @Test
  void aRowMayNameItsOwnProfileThoughThatWasEditedSince() throws IOException {
    putOn("srsran-qci7");
    updateToQci7();
    assertThat(printed.toString()).contains("1 updated");
  }

  @Test
  void anUpdateWaitsForABusyCluster() throws IOException {
    putOn("default");
    cluster.refusedReads.set(6);
    assertThat(updateToQci7()).as(printed::toString).isEqualTo("srsran-qci7");
  }

  private void banRoamingAfterTheNextRead() {
    afterTheNextRead(() -> putOn("home"));
  }

  private void afterTheNextRead(Runnable change) {
    cluster.afterAnswer =
        request -> {
          if (request instanceof Provision.Get) {
            cluster.afterAnswer = _ -> {};
            change.run();
          }
        };
  }

  /** Stores half of a file, and leaves the note that an import has at that point. */
  private Path interruptedImport(String... options) throws IOException {
    String rows =
        IntStream.range(0, CARDS)
            .mapToObj(i -> "0010172%08d,%s,%s\n".formatted(i, "1".repeat(32), "2".repeat(32)))
            .collect(Collectors.joining("", "imsi,ki,opc\n", ""));
    Path file = Files.writeString(work.resolve("cards.csv"), rows);
    Path note = work.resolve("cards.csv.progress");
    Path first = work.resolve("first.progress");
    cluster.afterAnswer =
        request -> {
          if (request instanceof Provision.Put) {
            var _ = note.toFile().renameTo(first.toFile());
          }
        };
    run(file, options);
    cluster.afterAnswer = _ -> {};
    cluster.subscribers.keySet().removeIf(imsi -> imsi >= Digits.pack("001017200000010"));
    Files.writeString(note, Files.readString(first).replace("\"created\":0", "\"created\":10"));
    printed.getBuffer().setLength(0);
    return file;
  }

  private void putOn(String profile, StaticAddress... addresses) {
    long imsi = Digits.pack(IMSI);
    cluster.store(
        new Subscriber(imsi, Digits.NONE, new byte[32], 0, 1, profile, false, List.of(addresses)));
  }

  private String updateToQci7() throws IOException {
    return updateTo(7);
  }

  /** Imports a row for each QCI, and returns the subscriber's profile afterwards. */
  private String updateTo(int... qcis) throws IOException {
    return update(IntStream.of(qcis).mapToObj(qci -> row(IMSI, qci)).collect(Collectors.joining()));
  }

  private static String row(String imsi, int qci) {
    return "ue,mil,%s,%s,opc,%s,8000,000000000020,%d,dynamic\n".formatted(imsi, KEY, KEY, qci);
  }

  private String update(String rows) throws IOException {
    runUpdate(rows);
    return stored().profile();
  }

  private int runUpdate(String rows) throws IOException {
    return run(Files.writeString(work.resolve("user_db.csv"), rows), "--update", "--format=srsran");
  }

  private Subscriber stored() {
    return requireNonNull(cluster.subscribers.get(Digits.pack(IMSI))).subscriber();
  }

  private int run(Path file, String... options) throws IOException {
    return cluster.runImport(file, printed, options);
  }
}
