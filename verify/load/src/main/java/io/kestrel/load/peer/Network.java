package io.kestrel.load.peer;

import io.kestrel.diameter.Result;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * What the clients of one thread share.
 *
 * @param agents the Diameter addresses of each site
 * @param home the site that all send to first, or -1 if they are spread over the sites
 * @param timeoutNanos how long a client waits for each transmission's answer
 * @param attempts how many transmissions a request may have
 * @param doic whether MMEs offer DOIC, and withhold AIRs when they are asked to
 * @param busy what the HSS may answer in place of 3004
 * @param startSeconds the wall-clock time of the start, which keeps ids apart between runs
 */
public record Network(
    String realm,
    List<List<InetSocketAddress>> agents,
    int home,
    long timeoutNanos,
    int attempts,
    boolean doic,
    Result busy,
    Make make,
    long startSeconds,
    LongSupplier clock,
    RandomGenerator random,
    Lookout lookout) {

  /** The same for the clients of the IMS, whose domain goes with our realm (TS 23.003 13.2). */
  public Network ofIms() {
    return new Network(
        realm.replaceFirst("^(epc\\.)?", "ims."),
        agents,
        home,
        timeoutNanos,
        attempts,
        doic,
        Result.TOO_BUSY,
        Make.STANDARD,
        startSeconds,
        clock,
        random,
        lookout);
  }

  public int sites() {
    return agents.size();
  }

  public int homeOr(int site) {
    return home < 0 ? site : home;
  }

  public long nowNanos() {
    return clock.getAsLong();
  }
}
