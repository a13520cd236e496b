package io.kestrel.load;

import io.kestrel.check.Range;
import io.kestrel.load.procedure.RoutingQuery;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Shares the subscribers and MMEs among processes, threads and adversaries. */
final class Layout {
  private static final int FIRST_ADVERSARY_MME = 10_000;
  private static final int FIRST_IMS_MME = 30_000;
  private static final int MME_NUMBERS_EACH = 20;

  /** Six at each site, so that a fifth other MME can take an IND. */
  private static final int RACING_MMES = 18;

  private static final int LIGHT_MMES = 12;
  private static final int LEAST_MMES = 3;
  private static final int PROVISIONED = 32;

  /** What one thread simulates: ordinary traffic, or an adversary. */
  record Share(@Nullable Adversary adversary, Range mmes, Range subscribers, int imsPhones) {
    Share(Adversary adversary, Range mmes, Range subscribers) {
      this(adversary, mmes, subscribers, 0);
    }
  }

  private Layout() {}

  /** The ordinary shares come first. Adversaries take subscribers from the end. */
  static List<Share> of(int allSubscribers, LoadOptions options) {
    LoadOptions.require(
        allSubscribers >= 10 * options.parts && allSubscribers <= RoutingQuery.FIRST_MOVING,
        "a load needs 10 subscribers for each part, and takes 900 million at most");
    int part = options.part - 1;
    Range subscribers = new Range(0, allSubscribers).part(part, options.parts);
    int end = subscribers.first() + subscribers.count();
    List<Share> adversaries = new ArrayList<>();
    for (Adversary adversary : options.adversaries.stream().sorted().toList()) {
      int wanted =
          switch (adversary) {
            case RACES -> 256;
            case PROVISIONING -> 0;
            case HOT_SUBSCRIBER -> 1;
            case ROAMERS -> 48;
            case FLOODING_MME, FROZEN_MME, LIGHT_MMES, IMS, WIFI, FIVE_G -> 100_000;
          };
      int count = Math.min(wanted, subscribers.count() / 10);
      end -= count;
      if (adversary == Adversary.IMS && options.imsThreads() > 1) {
        for (int i = 0; i < options.imsThreads(); i++) {
          int first = FIRST_IMS_MME + (part * LoadOptions.MAX_IMS_THREADS + i) * MME_NUMBERS_EACH;
          adversaries.add(
              new Share(
                  adversary,
                  new Range(first, LIGHT_MMES),
                  new Range(end, count).part(i, options.imsThreads())));
        }
        continue;
      }
      int slot = part * Adversary.values().length + adversary.ordinal();
      adversaries.add(
          new Share(
              adversary,
              new Range(
                  FIRST_ADVERSARY_MME + slot * MME_NUMBERS_EACH,
                  switch (adversary) {
                    case RACES -> RACING_MMES;
                    case LIGHT_MMES -> LIGHT_MMES;
                    case IMS -> Math.clamp(options.imsRate / 2_800, LEAST_MMES, LIGHT_MMES);
                    default -> LEAST_MMES;
                  }),
              adversary == Adversary.PROVISIONING
                  ? new Range(RoutingQuery.FIRST_MOVING + part * PROVISIONED, PROVISIONED)
                  : new Range(end, count)));
    }

    var ordinary = new Range(subscribers.first(), end - subscribers.first());
    Range mmes = new Range(0, options.mmes).part(part, options.parts);
    int threads =
        Math.min(options.threads(), Math.min(mmes.count() / LEAST_MMES, ordinary.count()));
    LoadOptions.require(
        options.imsPhones <= ordinary.count(), "--ims-phones is more than there are subscribers");
    List<Share> shares = new ArrayList<>();
    for (int i = 0; i < threads; i++) {
      Range own = ordinary.part(i, threads);
      int imsPhones =
          Math.min(own.count(), new Range(0, options.imsPhones).part(i, threads).count());
      shares.add(new Share(null, mmes.part(i, threads), own, imsPhones));
    }
    shares.addAll(adversaries);
    return shares;
  }
}
