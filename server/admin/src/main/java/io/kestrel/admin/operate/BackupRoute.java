package io.kestrel.admin.operate;

import io.javalin.http.Context;
import io.kestrel.admin.cluster.Cluster;
import io.kestrel.admin.cluster.SqnMark;
import io.kestrel.api.ApiException;
import io.kestrel.backup.BackupKeys;
import io.kestrel.backup.BackupWriter;
import io.kestrel.protocol.Host;
import java.io.IOException;
import java.nio.file.Path;
import java.security.PublicKey;
import java.time.Instant;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Streams a backup while the cluster serves. It is encrypted to the key in the agent's
 * configuration, never to one from the request, so that no token is enough to read a SIM's keys.
 */
public final class BackupRoute {
  private final Cluster cluster;
  private final Supplier<Optional<Path>> publicKey;
  private final Semaphore running = new Semaphore(1);

  public BackupRoute(Cluster cluster, Supplier<Optional<Path>> publicKey) {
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
      SqnMark mark = cluster.sqnMark();
      var backup =
          new BackupWriter(
              http.contentType("application/octet-stream").res().getOutputStream(), key, began);
      Set<Host> owed =
          new BackupScan(cluster::askAll, cluster.topology().partitions(), backup)
              .copy(mark::putOn);
      backup.writeMmes(
          Stream.concat(new CancelRoutes(cluster).knownMmes().stream(), owed.stream())
              .distinct()
              .toList());
      backup.writeSurcharge(new SurchargeRoutes(cluster).highest());
      backup.finish();
    } catch (ApiException e) {
      if (!http.res().isCommitted()) {
        http.res().resetBuffer(); // The error must not follow the file's header.
      }
      throw e;
    } finally {
      running.release();
    }
  }

  private PublicKey readKey() {
    try {
      return BackupKeys.readPublic(
          publicKey
              .get()
              .orElseThrow(() -> new IOException("set 'backupKey' in this agent's configuration")));
    } catch (IOException e) {
      throw new ApiException(
          ApiException.CONFLICT, "the agent has no usable backup key: " + e.getMessage());
    }
  }
}
