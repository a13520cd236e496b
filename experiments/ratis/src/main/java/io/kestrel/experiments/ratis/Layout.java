package io.kestrel.experiments.ratis;

import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;

/** Three sites on loopback. Each has a port of its own, and a delayed one for the other sites. */
final class Layout {
  static final int SITES = 3;
  static final int ELSEWHERE = -1;

  private static final int BASE_PORT = 9500;

  private Layout() {}

  static int port(int site) {
    return BASE_PORT + site;
  }

  static int delayedPort(int site) {
    return BASE_PORT + SITES + site;
  }

  static RaftPeerId peer(int site) {
    return RaftPeerId.valueOf("site" + site);
  }

  /** A group as it is reached from a site, or from {@link #ELSEWHERE}. */
  static RaftGroup group(int group, int from) {
    return RaftGroup.valueOf(
        RaftGroupId.valueOf(new UUID(0, group + 1)),
        IntStream.range(0, SITES)
            .mapToObj(site ->
                RaftPeer.newBuilder()
                    .setId(peer(site))
                    .setAddress("127.0.0.1:" + (site == from ? port(site) : delayedPort(site)))
                    .build())
            .toList());
  }
}
