package io.kestrel.operator;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kestrel.api.AdminClient;
import io.kestrel.api.ApiException;
import io.kestrel.api.CancelList;
import io.kestrel.api.MmeList;
import io.kestrel.api.OwedCancels;
import io.kestrel.api.ResetResult;
import io.kestrel.api.ResetScope;
import io.kestrel.protocol.Uncancelled;
import java.io.IOException;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code hss reset}. */
@Command(
    name = "reset",
    description =
        "Sends a Reset to each MME, one at a time, so that it registers its phones again.")
public final class ResetCommand extends EveryAgentCommand {
  private static final String UNREACHED =
      "no connection of these agents leads to it; name every agent with --also";

  private static final Duration DRAIN_POLL = Duration.ofMillis(500);

  @Option(names = "--gap", description = "The pause between two MMEs (default: 1s).")
  Duration gap = Duration.ofSeconds(1);

  @Option(
      names = "--prefix",
      split = ",",
      paramLabel = "DIGITS",
      description = "Only for the IMSIs that begin so.")
  List<String> prefixes = new ArrayList<>();

  @Option(
      names = "--finish",
      description =
          "Send nothing, and declare that every attached phone has registered since the last Reset or restore.")
  boolean finish;

  @Option(
      names = "--drain",
      description =
          "Send nothing, and wait until the MMEs have accepted the cancels that --prefix is owed now. Run it before a range is routed away.")
  boolean drain;

  @Option(names = "--wait", description = "How long --drain waits (default: 60s).")
  Duration patience = Duration.ofMinutes(1);

  @Override
  protected void run(AdminClient api) throws IOException, InterruptedException {
    if (drain) {
      drain(api);
      return;
    }
    if (finish) {
      if (!prefixes.isEmpty()) {
        throw ApiException.invalid(
            "--finish is for every range, and takes no --prefix: run it once the phones of all ranges have registered");
      }
      api.call("DELETE", "/v1/unlocated", null, MmeList.class);
      say("A subscriber that has not registered now counts as attached nowhere.");
      return;
    }
    String path =
        "/v1/reset?gapMillis=" + gap.toMillis() + (prefixes.isEmpty() ? "" : "&" + query());
    List<ResetScope> scopes = ask("GET", path, ResetScope.class);
    if (scopes.isEmpty()) {
      return;
    }
    requireSameRoutes(scopes);
    Set<String> unasked = new TreeSet<>();
    scopes.forEach(scope -> unasked.addAll(scope.agents()));
    scopes.forEach(scope -> unasked.remove(scope.agent()));
    // An agent that was not asked may have taken the route out, and be registering phones here.
    if (unasked.isEmpty() && !scopes.getFirst().routed().isEmpty()) {
      listDropped(api);
    }
    report(ask("POST", path + "&release=" + unasked.isEmpty(), ResetResult.class));
    if (!unasked.isEmpty()) {
      warn(
          "MMEs may be left out without the agents in "
              + String.join(", ", unasked)
              + ". Run it again with every agent's address in --also.");
      // The cluster knows the MMEs of its own subscribers, but not those of a range that has just
      // moved.
      if (!prefixes.isEmpty()) {
        fail();
      }
    }
  }

  /** Phones keep moving, so it waits only for the cancels that were owed when it began. */
  private void drain(AdminClient api) throws InterruptedException {
    if (finish || prefixes.isEmpty()) {
      throw ApiException.invalid("--drain needs --prefix, and does not go with --finish");
    }
    long startNanos = System.nanoTime();
    CancelList now = cancels(api);
    Set<String> left = linesOf(now.owed());
    boolean knowsAll = now.unlisted() == 0;
    while (!(knowsAll && left.isEmpty()) && System.nanoTime() - startNanos < patience.toNanos()) {
      Thread.sleep(DRAIN_POLL);
      now = cancels(api);
      if (knowsAll && now.unlisted() == 0) {
        left.retainAll(linesOf(now.owed()));
      } else {
        left = linesOf(now.owed());
      }
      knowsAll = now.unlisted() == 0;
    }
    if (knowsAll && left.isEmpty() && now.held().isEmpty()) {
      say("The MMEs have accepted the cancels that were owed.");
      return;
    }
    sayCancels("These cancels are still owed:", left, now.unlisted());
    sayCancels("These are not sent, since their IMSIs are routed away:", linesOf(now.held()), 0);
    fail();
  }

  /** It is printed first, so that a failure of the Reset cannot lose it. */
  private void listDropped(AdminClient api) {
    try {
      CancelList all = cancels(api);
      sayCancels(
          "This Reset drops these cancels, so their MMEs may still hold the phones:",
          linesOf(all.held()),
          all.unlisted());
    } catch (ApiException e) {
      if (e.status() != ApiException.CONFLICT && e.status() != ApiException.NOT_FOUND) {
        throw e;
      }
      warn("Run this again after hss cluster finalize, to drop the cancels that stay owed.");
    }
  }

  private CancelList cancels(AdminClient api) {
    return api.await("GET", CancelList.PATH + "?" + query(), CancelList.class);
  }

  private static Set<String> linesOf(List<OwedCancels> cancels) {
    return cancels.stream()
        .flatMap(owed -> owed.imsis().stream().map(imsi -> imsi + " " + mmeOf(owed)))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private static String mmeOf(OwedCancels owed) {
    return owed.mme().host().equals(Uncancelled.AT_RESET.name())
        ? "at an unknown MME, until a Reset takes its range over"
        : owed.mme().host();
  }

  private void sayCancels(String heading, Set<String> lines, long unlisted) {
    if (!lines.isEmpty() || unlisted > 0) {
      say(heading);
      lines.forEach(this::say);
    }
    if (unlisted > 0) {
      say("and up to " + unlisted + " more, which a longer --prefix would list");
    }
  }

  private String query() {
    return prefixes.stream()
        .map(prefix -> "prefix=" + URLEncoder.encode(prefix, UTF_8))
        .collect(Collectors.joining("&"));
  }

  private <T> List<T> ask(String method, String path, Class<T> answer) throws IOException {
    return askAgents(1, method, path, answer).stream().flatMap(Optional::stream).toList();
  }

  /** A route in one stale file would make a range that has moved here look as if it had left. */
  private static void requireSameRoutes(List<ResetScope> scopes) {
    if (scopes.stream().map(ResetScope::routed).distinct().count() > 1) {
      throw ApiException.invalid(
          scopes.stream()
              .map(scope -> scope.agent() + " routes " + scope.routed())
              .distinct()
              .collect(
                  Collectors.joining(
                      ", ",
                      "nothing was sent, since the agents' cluster files differ: ",
                      "; mend the stale file, and see that its process has read it")));
    }
  }

  private void report(List<ResetResult> results) {
    Set<String> confirmed = new HashSet<>();
    Map<String, String> failed = new TreeMap<>();
    for (ResetResult result : results) {
      confirmed.addAll(result.confirmed());
      result.unreached().forEach(mme -> failed.putIfAbsent(mme, UNREACHED));
      result.reasons().forEach((mme, reason) -> failed.merge(mme, reason, ResetCommand::join));
    }
    failed.keySet().removeAll(confirmed);
    failed.forEach((mme, reason) -> warn(mme + " did not confirm: " + reason));
    say(confirmed.size() + " MMEs confirmed the Reset, and " + failed.size() + " did not.");
    if (!failed.isEmpty()) {
      warn("Unless registered here already, their phones get no texts until they attach again.");
    } else if (confirmed.isEmpty() && !results.isEmpty()) {
      warn("no MME is connected; run this again when they are");
    }
    if (confirmed.isEmpty() || !failed.isEmpty()) {
      fail();
    }
  }

  private static String join(String earlier, String reason) {
    if (earlier.equals(UNREACHED)) {
      return reason;
    }
    return earlier.contains(reason) ? earlier : earlier + "; " + reason;
  }
}
