package io.kestrel.raft;

import static io.kestrel.codec.Endpoint.SITES;

import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rule that no {@link Recovery} follows logs which may be older than an acknowledged change. It
 * waits for a better source, or for the operator's word. See journal/given-up-is-not-lost.md.
 */
final class Sources {
  private final Environment env;
  private final HardState hardState;
  private final Peers peers;
  private final Message.@Nullable Report[] reports;
  private final IntPredicate isExcused;

  /** Where each peer's log ended when it was found to be outlived. A reboot keeps that. */
  private final @Nullable Position[] outlived = new Position[SITES];

  private boolean accepted;
  private boolean agreed;

  /** Whether no other disk of our site has been found to hold anything that is needed. */
  private boolean needsNoSibling;

  /** {@code reports} is a live view of the recovery's. */
  Sources(
      Environment env,
      HardState hardState,
      Peers peers,
      Message.@Nullable Report[] reports,
      IntPredicate isExcused) {
    this.env = env;
    this.hardState = hardState;
    this.peers = peers;
    this.reports = reports;
    this.isExcused = isExcused;
  }

  /** The operator accepts that the logs in reach may lack changes. */
  void accept() {
    accepted = true;
  }

  boolean areAccepted() {
    return accepted;
  }

  /** Call it when the reports are first found to be enough. */
  void onAgreed() {
    agreed = true;
    needsNoSibling =
        hasHeardEverySibling() || reports().anyMatch(one -> one.excusedSite() == peers.self);
  }

  /** Whether an acknowledged change may be in none of the logs that have been reported. */
  boolean mayLackChanges() {
    if (accepted || !hardState.hasRecoveryNote()) {
      return false;
    }
    boolean anyLog = isAnyLogKnown();
    return (anyLog && (fallShortOfTheWitness() || peers.sites.stream().anyMatch(this::fallsShort)))
        || ((anyLog || hardState.term() != 0)
            && mayNeedASibling()
            && reports().anyMatch(one -> one.doubt() != Doubt.NONE));
  }

  /** What this replica says of its own report. */
  Shortfall shortfall(int thirdSite) {
    if (!accepted
        && hardState.hasRecoveryNote()
        && (fallShortOfTheWitness() || mayNeedASibling())) {
      return Shortfall.LACKING;
    }
    // Any other successor is known to the third site.
    boolean unseen = hardState.suspension.latest() == thirdSite && !env.hasBestLogOfSite();
    return unseen ? Shortfall.MAY_BE_OUTLIVED : Shortfall.NONE;
  }

  /**
   * A replica that has the third site suspended holds all that we have committed. One that does not
   * was replaced, waived or put back, and only our lost disk may have known. It does no harm while
   * another log has what it lacks.
   */
  boolean isStale(int site, Message.Report report) {
    Position witnessed = env.witnessed();
    Message.Report other = reports[peers.third(site)];
    return report.excusedSite() == peers.third(site)
        && !Founding.areApart(report.last().term(), witnessed.term())
        && !report.last().reaches(witnessed)
        && !hardState.log.last().reaches(witnessed)
        && (other == null || !other.last().reaches(witnessed));
  }

  /** The same for a lost or old disk, whose siblings may remember the successor's generation. */
  boolean isOutlived(Envelope envelope, Message.Report report) {
    int site = envelope.from();
    long seen = env.seenGeneration(site);
    Message.Report other = reports[peers.third(site)];
    if (report.excusedSite() != peers.third(site)
        || (hardState.log.lastIndex() > 0
            && env.doubt() != Doubt.LOST
            && !Generation.isOfALaterLife(seen, hardState.generation(site))
            && outlived[site] == null)
        || (other != null && other.generations().get(site) >= seen)) {
      return false;
    }
    if (envelope.fromGeneration() < seen) {
      outlived[site] = report.last();
    }
    return report.last().equals(outlived[site]);
  }

  /**
   * Whether one peer is the only source, and nothing at our site remembers the time before the disk
   * was lost. Only such a memory lets {@link #isStale} or {@link #isOutlived} find an old copy out.
   */
  boolean lacksAVoucher() {
    return !accepted
        && env.doubt() == Doubt.LOST
        && env.witnessed().index() == 0
        && env.seenGeneration(peers.self) == 0
        && peers.sites.stream().anyMatch(this::addsNothing);
  }

  /** A suspended site has missed what the other two did, even if it now reports. */
  private boolean addsNothing(int site) {
    Message.Report other = reports[peers.third(site)];
    return reports[site] == null || (other != null && other.excusedSite() == site);
  }

  private boolean fallsShort(int site) {
    Message.Report report = reports[site];
    return report != null
        && !isExcused.test(site)
        && (report.shortfall() == Shortfall.LACKING
            || (!agreed && env.doubt() != Doubt.NONE && mayBeOutlived(site, report)));
  }

  /**
   * Our siblings would know of a successor. But the source's silent sibling would not know of us,
   * so their word is no help to a replica that takes another's place.
   */
  private boolean mayBeOutlived(int site, Message.Report report) {
    if (report.shortfall() == Shortfall.MAY_BE_OUTLIVED) {
      return !(report.doubt() == Doubt.NONE
          && env.hadNoSuccessor(site, hardState.generation(site))
          && env.displacesNobody());
    }
    // One that our cluster file has dropped may run on with another file, beside the one that we
    // displace. See journal/bugs/rival-files-make-two-histories.md.
    return report.excusedSite() == peers.third(site)
        && env.hasDroppedNode(site)
        && !env.displacesNobody();
  }

  private boolean fallShortOfTheWitness() {
    Position witnessed = env.witnessed();
    return (!agreed || isAnyLogKnown())
        && !Founding.areApart(witnessed.term(), hardState.term())
        && logs().allMatch(witnessed::isAheadOf);
  }

  /** A node that was given up is no lost disk. What it holds counts once another site's may be. */
  private boolean mayNeedASibling() {
    return !needsNoSibling && env.doubt() == Doubt.LOST && !hasHeardEverySibling();
  }

  /** One that was dropped may run again, and only a replica that has recovered fences it. */
  private boolean hasHeardEverySibling() {
    return env.hasBestLogOfSite() && !env.hasDroppedNode(peers.self);
  }

  /** Until one is, this may be a founding, and a witness may be that of an earlier cluster. */
  private boolean isAnyLogKnown() {
    return logs().anyMatch(last -> last.index() > 0);
  }

  private Stream<Message.Report> reports() {
    return Arrays.stream(reports).filter(Objects::nonNull);
  }

  private Stream<Position> logs() {
    return Stream.concat(Stream.of(hardState.log.last()), reports().map(Message.Report::last));
  }
}
