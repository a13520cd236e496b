package io.kestrel.load;

import io.kestrel.check.Sims;
import io.kestrel.diameter.Result;
import io.kestrel.load.peer.Make;
import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How a load is generated. Set the fields, or mix this into a command. */
public final class LoadOptions {
  static final int MAX_IMS_THREADS = 8;

  /** One core in so many is left to the WAN, the compiler and the collector. */
  private static final int CORES_FOR_ONE_SPARE = 6;

  @Option(names = "--mmes", description = "Simulated MMEs (default: ${DEFAULT-VALUE}).")
  public int mmes = 200;

  @Option(
      names = "--threads",
      description = "Threads; allow one for 250,000 requests a second (default: by cores).")
  public @Nullable Integer threads;

  public int defaultThreads = Math.clamp(Runtime.getRuntime().availableProcessors() / 3, 1, 32);

  @Option(
      names = "--parts",
      description = "Load processes that share the subscribers and MMEs (default: 1).")
  public int parts = 1;

  @Option(names = "--part", description = "Which of those this is, from 1. Rates are per process.")
  public int part = 1;

  @Option(
      names = "--home",
      paramLabel = "N",
      description = "Send to this site first, from 1 (default: a third of the MMEs to each).")
  public @Nullable Integer home;

  @Option(
      names = "--relays",
      paramLabel = "N",
      description = "Put the MMEs and SMS centres behind N relays a site. Two carry half.")
  public int relays;

  @Option(
      names = "--timeout-ms",
      description = "How long an MME waits for an answer (default: ${DEFAULT-VALUE}).")
  public int timeoutMillis = 3000;

  @Option(
      names = "--attempts",
      description = "Transmissions of a request, each at another site (default: ${DEFAULT-VALUE}).")
  public int attempts = 3;

  @Option(
      names = "--mme-make",
      paramLabel = "MAKE",
      description = "After 3004, STANDARD tries another site, and OPEN5GS bars the phone.")
  public Make make = Make.STANDARD;

  @Option(
      names = "--busy-code",
      paramLabel = "CODE",
      description = "5012 if the HSS may refuse with that, which is otherwise a wrong answer.")
  public int busyCode = Result.TOO_BUSY.code();

  @Option(
      names = "--leave-inds-to-hlr",
      description = "The cluster has leaveIndsToHlr, and is checked for four INDs a site.")
  public boolean leaveIndsToHlr;

  @Option(
      names = "--phones-retry",
      description =
          "A phone whose attach fails tries again after 10 s, and after five in 12 minutes.")
  public boolean phonesRetry;

  @Option(names = "--doic", description = "MMEs offer DOIC, and withhold AIRs when asked to.")
  public boolean doic;

  @Option(
      names = "--pace-us",
      description = "The longest gap between a thread's turns (default: ${DEFAULT-VALUE}).")
  public int paceMicros = 500;

  @Option(names = "--age-limit", description = "The SIMs' L, in SEQs (default: 2^28).")
  public long ageLimit = Sims.ESIM_AGE_LIMIT;

  @Option(
      names = "--sweep",
      description = "Subscribers to ask every site for at the end (default: ${DEFAULT-VALUE}).")
  public int sweep = 20_000;

  @Option(
      names = "--racing-percent",
      description = "ULRs to add from phones that race or return (default: ${DEFAULT-VALUE}).")
  public double racingPercent;

  @Option(
      names = "--adversary",
      split = ",",
      paramLabel = "KIND",
      description = "Unusual traffic to add: ${COMPLETION-CANDIDATES}.")
  public Set<Adversary> adversaries = EnumSet.noneOf(Adversary.class);

  @Option(
      names = "--adversary-scale",
      description = "Multiplies the rates of races, provisioning and wifi (default: 1).")
  public double adversaryScale = 1;

  @Option(
      names = "--flood-rate",
      description = "Requests a second of the flooding MME (default: ${DEFAULT-VALUE}).")
  public int floodRate = 50_000;

  @Option(
      names = "--ims-rate",
      description = "Cx and Sh requests a second of the VoLTE phones (default: ${DEFAULT-VALUE}).")
  public int imsRate = 500;

  @Option(
      names = "--ims-phones",
      paramLabel = "N",
      description = "So many ordinary phones first register in the IMS, and then make --ims-rate.")
  public int imsPhones;

  @Option(
      names = "--ims-without-restoration",
      description = "The S-CSCFs store no restoration data, which is 600 bytes a phone.")
  public boolean imsWithoutRestoration;

  @Option(
      names = "--5g-rate",
      description = "Journeys a second of the adversary five_g (default: ${DEFAULT-VALUE}).")
  public int fiveGRate = 100;

  @Option(
      names = "--mix",
      description = "The subscribers have many tariffs, and some MMEs are abroad. ULAs must fit.")
  public boolean mix;

  @Option(
      names = "--history",
      paramLabel = "DIR",
      description = "Record every event, for hss check.")
  public @Nullable Path history;

  @Option(names = "--traffic-seed", description = "Seeds the choice of requests (default: 1).")
  public long trafficSeed = 1;

  /** Every stop of a node is passed to {@link Load#mark}, which makes one check stricter. */
  public boolean faultsMarked;

  /** The mix of the benchmark and the storm. */
  public static LoadOptions withRacingPhones() {
    var options = new LoadOptions();
    options.racingPercent = 3;
    return options;
  }

  /** Moves this process to cores that it shares with the WAN alone. None stand for any. */
  public void holdTo(List<Integer> cores) throws IOException, InterruptedException {
    Affinity.hold(ProcessHandle.current().pid(), cores);
    if (!cores.isEmpty()) {
      defaultThreads = Math.clamp(cores.size() - cores.size() / CORES_FOR_ONE_SPARE, 1, 32);
    }
  }

  /** The VoLTE phones get a thread for each 35,000 requests a second. */
  int imsThreads() {
    return Math.clamp(Math.ceilDiv(imsRate, 35_000), 1, MAX_IMS_THREADS);
  }

  int threads() {
    return threads == null ? Math.max(1, defaultThreads - relayThreads()) : threads;
  }

  /** They take three in eight of the default threads. */
  int relayThreads() {
    return Math.min(relays, Math.max(1, 3 * defaultThreads / 8));
  }

  Result busy() {
    return Result.base(busyCode);
  }

  void validate() {
    require(
        busy().equals(Result.TOO_BUSY) || busy().equals(Result.UNABLE_TO_COMPLY),
        "--busy-code must be 3004 or 5012");
    require(
        parts >= 1 && parts <= 64 && part >= 1 && part <= parts,
        "--part must be 1 to --parts, and that 64 at most");
    require(mmes >= 3 * parts && mmes <= 10_000, "--mmes must be 3 for each part, to 10,000");
    require(threads() >= 1 && attempts >= 1, "--threads and --attempts must be 1 or more");
    require(timeoutMillis >= 1 && timeoutMillis <= 30_000, "--timeout-ms must be 1 to 30,000");
    require(paceMicros >= 1 && paceMicros <= 20_000, "--pace-us must be 1 to 20,000");
    require(adversaryScale >= 0 && adversaryScale <= 100, "--adversary-scale must be 0 to 100");
    require(racingPercent >= 0 && racingPercent <= 100, "--racing-percent must be 0 to 100");
    require(relays >= 0 && relays <= 64, "--relays must be 0 to 64");
    require(imsPhones >= 0 && imsRate >= 0, "--ims-phones and --ims-rate must be 0 or more");
    require(
        imsPhones == 0 || !adversaries.contains(Adversary.IMS),
        "give --ims-phones or the adversary ims, not both");
    require(fiveGRate >= 0, "--5g-rate must be 0 or more");
    require(ageLimit >= 1, "--age-limit must be 1 or more");
    require(sweep >= 0 && floodRate >= 0, "--sweep and --flood-rate must be 0 or more");
  }

  static void require(boolean holds, String rule) {
    if (!holds) {
      throw new IllegalArgumentException(rule);
    }
  }
}
