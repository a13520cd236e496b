package io.kestrel.admin.operate;

import io.javalin.http.Context;
import io.kestrel.admin.cluster.Cluster;
import io.kestrel.admin.cluster.Refusals;
import io.kestrel.admin.cluster.SqnMark;
import io.kestrel.api.ApiException;
import io.kestrel.backup.BackupKeys;
import io.kestrel.backup.BackupWriter;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.SubscriberState;
import java.io.IOException;
import java.nio.file.Path;
import java.security.PublicKey;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Streams a backup while the cluster serves. It is encrypted to the key in the agent's
 * configuration, never to one from the request, so that no token is enough to read a SIM's keys.
 */
public final class BackupRoute {
  private static final int PARTITIONS_AT_ONCE = 32;

  private final Cluster cluster;
  private final Optional<Path> publicKey;
  private final Semaphore running = new Semaphore(1);

  public BackupRoute(Cluster cluster, Optional<Path> publicKey) {
    this.cluster = cluster;
    this.publicKey = publicKey;
  }

  public void post(Context http) throws IOException {
    PublicKey key = readKey();
    if (!running.tryAcquire()) {
      throw new ApiException(ApiException.UNAVAILABLE, "this agent is already making a backup");
    }
    try {
      Instant began = Instant.now();
      List<Profile> profiles = profiles();
      SqnMark mark = cluster.sqnMark();
      var backup =
          new BackupWriter(
              http.contentType("application/octet-stream").res().getOutputStream(), key, began);
      backup.writeProfiles(profiles);
      copySubscribers(backup, mark);
      // Again, for any that a subscriber was given during the scan.
      backup.writeProfiles(profiles());
      backup.writeMmes(new CancelRoutes(cluster).knownMmes());
      backup.finish();
    } finally {
      running.release();
    }
  }

  private PublicKey readKey() {
    try {
      return BackupKeys.readPublic(
          publicKey.orElseThrow(
              () -> new IOException("set 'backupKey' in this agent's configuration")));
    } catch (IOException e) {
      throw new ApiException(
          ApiException.CONFLICT, "the agent has no usable backup key: " + e.getMessage());
    }
  }

  private List<Profile> profiles() {
    return cluster.profileCopies().stream().distinct().toList();
  }

  private void copySubscribers(BackupWriter backup, SqnMark mark) throws IOException {
    Deque<Provision.Scan> due = new ArrayDeque<>();
    IntStream.range(0, cluster.topology().partitions())
        .forEach(partition -> due.add(scan(partition, 0)));
    while (!due.isEmpty()) {
      List<Provision.Scan> scans =
          Stream.generate(due::removeFirst)
              .limit(Math.min(PARTITIONS_AT_ONCE, due.size()))
              .toList();
      List<Answer> answers = cluster.askAll(scans);
      for (int i = 0; i < scans.size(); i++) {
        Answer.Page page = Refusals.expect(answers.get(i), Answer.Page.class);
        backup.writeSubscribers(
            page.subscribers().stream().map(SubscriberState::subscriber).map(mark::putOn).toList(),
            page.deleted());
        if (page.nextRow() >= 0) {
          due.add(scan(scans.get(i).partition(), page.nextRow()));
        }
      }
    }
  }

  private static Provision.Scan scan(int partition, int row) {
    return new Provision.Scan(partition, row, Provision.Scan.MAX_ROWS, true, true);
  }
}
