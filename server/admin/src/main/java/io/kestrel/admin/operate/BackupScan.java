package io.kestrel.admin.operate;

import io.kestrel.admin.cluster.ProfileCalls;
import io.kestrel.admin.cluster.Refusals;
import io.kestrel.api.ApiException;
import io.kestrel.backup.BackupWriter;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.SubscriberState;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Copies every subscriber into a backup, each after its profile. */
final class BackupScan {
  /** Each page waits a wide-area round trip. */
  private static final int PARTITIONS_AT_ONCE = 32;

  private static final int READS_OF_A_PAGE = 10;

  private record Reading(Provision.Scan scan, Supplier<Answer> answer) {}

  private final Function<List<? extends Request>, List<Answer>> ask;
  private final Function<Provision.Scan, Supplier<Answer>> askInTurn;
  private final int partitions;
  private final BackupWriter backup;
  private final Set<String> written = new HashSet<>();

  BackupScan(
      Function<List<? extends Request>, List<Answer>> ask,
      Function<Provision.Scan, Supplier<Answer>> askInTurn,
      int partitions,
      BackupWriter backup) {
    this.ask = ask;
    this.askInTurn = askInTurn;
    this.partitions = partitions;
    this.backup = backup;
  }

  /** Returns the MMEs that are owed the cancels which it has copied. */
  Set<Host> copy(UnaryOperator<Subscriber> mark) throws IOException {
    Set<Host> owed = new LinkedHashSet<>();
    copyProfiles(IntStream.range(0, partitions));
    Deque<Provision.Scan> due = new ArrayDeque<>();
    IntStream.range(0, partitions).forEach(partition -> due.add(scan(partition, 0)));
    Deque<Reading> open = new ArrayDeque<>();
    while (!due.isEmpty() || !open.isEmpty()) {
      while (!due.isEmpty() && open.size() < PARTITIONS_AT_ONCE) {
        Provision.Scan scan = due.remove();
        open.add(new Reading(scan, askInTurn.apply(scan)));
      }
      Reading oldest = open.remove();
      Answer.Page page = withItsProfiles(oldest.scan, oldest.answer.get());
      backup.writeSubscribers(
          page.subscribers().stream().map(SubscriberState::subscriber).map(mark).toList(),
          page.deleted());
      if (!page.uncancelled().isEmpty()) {
        backup.writeUncancelled(page.uncancelled());
        page.uncancelled().forEach(debts -> owed.add(debts.mme()));
      }
      if (page.nextRow() >= 0) {
        due.add(scan(oldest.scan.partition(), page.nextRow()));
      }
    }
    copyProfiles(IntStream.range(0, partitions));
    return owed;
  }

  /** A profile that is gone before it can be read has lost its rows, so the page is read again. */
  private Answer.Page withItsProfiles(Provision.Scan scan, Answer first) throws IOException {
    Answer answer = first;
    for (int reads = 0; reads < READS_OF_A_PAGE; reads++) {
      Answer.Page page = Refusals.expect(answer, Answer.Page.class);
      if (!hasProfilesOf(page)) {
        copyProfiles(IntStream.of(scan.partition()));
      }
      if (hasProfilesOf(page)) {
        return page;
      }
      answer = ask.apply(List.of(scan)).getFirst();
    }
    throw new ApiException(ApiException.UNAVAILABLE, "profiles come and go too fast to be copied");
  }

  private boolean hasProfilesOf(Answer.Page page) {
    return page.subscribers().stream()
        .allMatch(each -> written.contains(each.subscriber().profile()));
  }

  /** Of copies that differ, the API shows the first, and a restore takes the last written. */
  private void copyProfiles(IntStream from) throws IOException {
    List<Profile> profiles =
        ProfileCalls.read(ask, from).stream()
            .flatMap(answer -> answer.profiles().stream())
            .distinct()
            .toList();
    backup.writeProfiles(profiles.reversed());
    profiles.forEach(profile -> written.add(profile.name()));
  }

  private static Provision.Scan scan(int partition, int row) {
    return new Provision.Scan(partition, row, Provision.Scan.MAX_ROWS, true, true);
  }
}
