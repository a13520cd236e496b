package io.kestrel.lab.trial;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kestrel.config.Member;
import io.kestrel.lab.Faults;
import io.kestrel.lab.Hosting;
import io.kestrel.lab.Lab;
import io.kestrel.lab.LabShape;
import io.kestrel.lab.TestCatalogue;
import io.kestrel.load.Adversary;
import io.kestrel.load.Affinity;
import io.kestrel.load.Load;
import io.kestrel.load.LoadOptions;
import io.kestrel.load.Target;
import io.kestrel.load.measure.Kind;
import io.kestrel.load.measure.Tally;
import io.kestrel.load.report.LoadReport;
import io.kestrel.load.workload.Rates;
import io.kestrel.store.file.Folders;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;

/** One run: a lab comes up, a script plays traffic and faults, and the promises are judged. */
public final class Trial {
  /** Where a run writes. */
  public static final PrintWriter OUT = new PrintWriter(System.out, true, UTF_8);

  private static final Duration SETTLE = Duration.ofMillis(500);
  private static final Duration PROGRESS_GAP = Duration.ofSeconds(2);
  static final List<Kind> REQUESTS = List.of(Kind.AIR, Kind.ULR, Kind.SRR);

  /** What happens while the load runs. Two sites must serve when it returns. */
  public interface Script {
    void play(Trial trial) throws IOException, InterruptedException, GeneralSecurityException;
  }

  /** Where the load connects, once the lab is up. */
  interface Approach {
    Target to(Lab lab) throws IOException, InterruptedException, GeneralSecurityException;
  }

  final Scraper scraper;

  private final Lab lab;
  private final Load load;
  private final Faults faults;
  private final Starvation starvation;

  /** A site will restart under the load. Set it before the warm-up. */
  boolean returnsSite;

  private Trial(Lab lab, Load load, Scraper scraper, Starvation starvation) {
    this.scraper = scraper;
    this.starvation = starvation;
    this.lab = lab;
    this.load = load;
    faults = new Faults(lab, load::mark);
  }

  /**
   * Prints the summary and then the verdict.
   *
   * @return the exit code: 0 if every promise was kept
   */
  public static int run(
      TrialOptions options,
      LoadOptions traffic,
      Script script,
      BiConsumer<LoadReport, PrintWriter> summary)
      throws IOException, InterruptedException, GeneralSecurityException {
    return run(options, traffic, lab -> Target.ofLab(lab.folder().root()), script, summary);
  }

  static int run(
      TrialOptions options,
      LoadOptions traffic,
      Approach approach,
      Script script,
      BiConsumer<LoadReport, PrintWriter> summary)
      throws IOException, InterruptedException, GeneralSecurityException {
    LabShape shape = options.shape.shape();
    if (options.report != null) {
      Folders.create(options.report);
    }
    traffic.faultsMarked = true;
    var starvation = new Starvation(Path.of("/proc"));
    LoadReport report;
    try (var stage = new Stage(options.dir)) {
      try {
        stage.lab().up(shape, options.shape.hosting(stage.lab()), traffic.mix, OUT::println);
        if (traffic.imsPhones > 0) {
          TestCatalogue.addFilterCriteria(stage.lab());
        }
        placeTools(stage.lab(), options.siteAStaysDead, traffic);
        report = play(stage.lab(), approach.to(stage.lab()), traffic, script, starvation);
        placeTools(stage.lab(), false, traffic);
      } catch (IOException | RuntimeException e) {
        stage.keepFiles(true);
        throw e;
      }
      stage.keepFiles(!report.passed());
    }
    if (options.report != null) {
      OUT.println("report: " + report.write(options.report));
    }
    summary.accept(report, OUT);
    return judge(report, starvation.findings());
  }

  /** Rates that this machine carries with ease, beside the three sites. */
  public static Rates gentleRates() {
    return Rates.PEAK.times(machineSize() / 10);
  }

  /** Adds racing MMEs and provisioning, at rates that suit this machine. */
  public static void addAdversaries(LoadOptions traffic) {
    traffic.adversaries = EnumSet.of(Adversary.RACES, Adversary.PROVISIONING);
    traffic.adversaryScale *= machineSize();
  }

  public Lab lab() {
    return lab;
  }

  public Load load() {
    return load;
  }

  public Faults faults() {
    return faults;
  }

  /** Begins a phase of the report. */
  public void phase(String name) {
    sampleStarvation(name);
    load.phase(name);
    OUT.println("-- " + name);
  }

  /** A first phase, in whose first half the rates rise to these. */
  void warmUp(Rates rates, Duration time) throws InterruptedException {
    load.reserveMemory(returnsSite ? 1 : 0);
    load.enrolInIms(OUT::println);
    phase("warm-up");
    load.ramp(rates, time.dividedBy(2));
    watch(time);
  }

  /** Begins a phase in which site a dies, once the last phase's requests have had their answers. */
  void killSite(String phase, boolean losesDisks, boolean silently)
      throws IOException, InterruptedException {
    phase(phase);
    Thread.sleep(SETTLE);
    List<Member> site = lab.processes().named("a");
    if (silently) {
      faults.freeze(site, losesDisks);
    } else if (losesDisks) {
      faults.killToHarm(site);
    } else {
      faults.kill(site);
    }
  }

  /** Lets the load and the WAN use site a's cores too, or takes those back. */
  void lendCoresOfSiteA(boolean lent) throws IOException, InterruptedException {
    List<Integer> cores = toolCores(lab, lent);
    Affinity.hold(lab.network().daemon().stat().orElseThrow().pid(), cores);
    Affinity.hold(ProcessHandle.current().pid(), cores);
  }

  /** Lets the traffic run, with a line of progress now and then. */
  public void watch(Duration duration) throws InterruptedException {
    long endNanos = System.nanoTime() + duration.toNanos();
    for (long left = duration.toNanos(); left > 0; left = endNanos - System.nanoTime()) {
      Thread.sleep(Duration.ofNanos(Math.min(left, PROGRESS_GAP.toNanos())));
      OUT.println(progress());
    }
  }

  /** Whether most attaches were late in each of the last few seconds. */
  boolean isFarBehind() {
    return load.seconds().reversed().stream()
        .limit(5)
        .map(second -> second.ended().get(Kind.ATTACH))
        .allMatch(attaches -> attaches != null && attaches.onTimeShare() < 0.5);
  }

  public String progress() {
    return load.progress();
  }

  private void sampleStarvation(String nextPhase) {
    Map<String, Long> processes = new LinkedHashMap<>();
    for (Member member : lab.folder().cluster().members()) {
      lab.folder()
          .daemon(member.name())
          .stat()
          .ifPresent(stat -> processes.put(member.name(), stat.pid()));
    }
    processes.put("the load", ProcessHandle.current().pid());
    starvation.beginPhase(nextPhase, processes, load.nowNanos());
  }

  /** Keeps the load off the cores of the sites that will serve it. */
  private static void placeTools(Lab lab, boolean siteAStaysDead, LoadOptions traffic)
      throws IOException, InterruptedException {
    List<Integer> cores = toolCores(lab, siteAStaysDead);
    Affinity.hold(lab.network().daemon().stat().orElseThrow().pid(), cores);
    traffic.holdTo(cores);
  }

  private static List<Integer> toolCores(Lab lab, boolean withSiteA) throws IOException {
    Hosting hosting = lab.folder().hosting();
    List<Integer> cores = new ArrayList<>(hosting.toolCores());
    if (withSiteA) {
      cores.addAll(hosting.coresOf(0));
    }
    return cores;
  }

  private static LoadReport play(
      Lab lab, Target target, LoadOptions traffic, Script script, Starvation starvation)
      throws IOException, InterruptedException, GeneralSecurityException {
    try (var scraper = new Scraper(lab);
        Load load = Load.start(target, traffic);
        var footprint = new Footprint(lab, load)) {
      var trial = new Trial(lab, load, scraper, starvation);
      script.play(trial);
      trial.sampleStarvation("sweep");
      OUT.println("-- asking every site where the subscribers are");
      LoadReport report = load.finish();
      trial.faults.requireNoOtherDeaths();
      return report.with(footprint.finish());
    }
  }

  /** From 0 to 1. */
  private static double machineSize() {
    return Math.min(1, Runtime.getRuntime().availableProcessors() / 32.0);
  }

  private static int judge(LoadReport report, List<String> starved) {
    // An HSS that answers nothing breaks no promise, and must not pass for that.
    boolean served = REQUESTS.stream().allMatch(kind -> isServedOrUnasked(report, kind));
    String verdict =
        !report.passed()
            ? "FAILED, a promise was broken"
            : served ? "passed" : "FAILED, one kind of request never succeeded";
    boolean passed = report.passed() && served;
    if (!starved.isEmpty()) {
      OUT.println(
          "the host was starved of cores, which makes requests late and can make them fail:");
      starved.forEach(finding -> OUT.println("  " + finding));
    }
    OUT.println("verdict: " + verdict + (passed || starved.isEmpty() ? "" : ", on a starved host"));
    return passed ? 0 : 1;
  }

  private static boolean isServedOrUnasked(LoadReport report, Kind kind) {
    List<Tally.Summary> phases =
        report.phases().stream()
            .map(phase -> phase.traffic().requests().get(kind))
            .filter(Objects::nonNull)
            .map(LoadReport.Requests::all)
            .toList();
    return phases.isEmpty() || phases.stream().anyMatch(all -> all.failed() < all.count());
  }
}
