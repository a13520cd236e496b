package io.kestrel.server.warmup;

import io.kestrel.client.NodeClient;
import io.kestrel.node.Shard;
import io.kestrel.node.ShardSettings;
import io.kestrel.node.Tuning;
import io.kestrel.protocol.Timings;
import io.kestrel.protocol.ToAgent;
import io.kestrel.protocol.Topology;
import io.kestrel.storage.Keyring;
import io.kestrel.storage.Store;
import io.kestrel.storage.file.DiskFolder;
import io.kestrel.storage.file.MappedWitness;
import io.kestrel.wire.Core;
import io.kestrel.wire.Decoder;
import io.kestrel.wire.Encodable;
import io.kestrel.wire.Encoder;
import io.kestrel.wire.Endpoint;
import io.kestrel.wire.Link;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Three shards and a client on the caller's thread. They share nothing with the real cluster. */
final class ScratchCluster implements Closeable {
  private static final long TURN_NANOS = 2_000_000;
  private static final long SEGMENT_BYTES = 1 << 20;
  private static final Topology TOPOLOGY =
      new Topology(
          6,
          IntStream.range(0, Endpoint.SITES)
              .mapToObj(site -> new Topology.Node(site, 1, 1, false))
              .toList());

  /** A short log, since the folder is in memory. */
  private static final Tuning TUNING =
      new Tuning(
          Tuning.DEFAULT.windowSeqs(),
          Tuning.DEFAULT.ceilingEpochs(),
          Tuning.DEFAULT.retainedEntries(),
          Tuning.DEFAULT.windowEntries(),
          SEGMENT_BYTES,
          SEGMENT_BYTES,
          Tuning.DEFAULT.settleNanos());

  final NodeClient client = new NodeClient(0, TOPOLOGY, Timings.DEFAULT, this::answer);
  private final List<Core> cores = new ArrayList<>(List.of(client));
  private final List<DiskFolder> folders = new ArrayList<>();
  private final ArrayDeque<Runnable> events = new ArrayDeque<>();
  private long nowNanos;

  ScratchCluster(Path folder, RandomGenerator random) throws IOException {
    byte[] key = new byte[Keyring.KEY_BYTES];
    random.nextBytes(key);
    Keyring keys = new Keyring(key, List.of());
    Executor later = events::add;
    List<Endpoint> endpoints = new ArrayList<>(List.of(new Endpoint(Endpoint.Role.AGENT, 0, 1, 0)));
    for (Endpoint self : TOPOLOGY.endpoints()) {
      folders.add(new DiskFolder(folder.resolve("data-" + self.site())));
      var witness = new MappedWitness(folder.resolve("witness-" + self.site()));
      var store =
          new Store(folders.getLast(), witness, keys, random, later, later, later, SEGMENT_BYTES);
      var settings = new ShardSettings(self, TOPOLOGY, Timings.DEFAULT, true, TUNING);
      Shard shard = new Shard(settings, store, random, _ -> {});
      shard.setTime(nowNanos);
      for (int i = 0; i < cores.size(); i++) {
        Pipe near = new Pipe(shard, endpoints.get(i));
        Pipe far = new Pipe(cores.get(i), self);
        near.other = far;
        far.other = near;
        shard.onOpen(near);
        cores.get(i).onOpen(far);
      }
      cores.add(shard);
      endpoints.add(self);
    }
  }

  void turn() {
    nowNanos += TURN_NANOS;
    cores.forEach(core -> core.setTime(nowNanos));
    for (int left = events.size(); left > 0; left--) {
      events.remove().run();
    }
    cores.forEach(Core::endTurn);
  }

  @Override
  public void close() throws IOException {
    for (DiskFolder folder : folders) {
      folder.close();
    }
  }

  private void answer(ToAgent.Deliver notice) {
    client.delivered(notice.ticket());
  }

  /** One core's end of a link. */
  private final class Pipe implements Link {
    private final Core owner;
    private final Endpoint peer;
    private Pipe other = this;

    Pipe(Core owner, Endpoint peer) {
      this.owner = owner;
      this.peer = peer;
    }

    @Override
    public Endpoint peer() {
      return peer;
    }

    @Override
    public void send(Encodable message) {
      Decoder copy = new Decoder(Encoder.bytesOf(message));
      events.add(() -> other.owner.onMessage(other, copy));
    }

    @Override
    public boolean isWritable() {
      return true;
    }

    @Override
    public void close() {
      throw new IllegalStateException("a scratch link has no reason to close");
    }
  }
}
