package io.kestrel.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterLevelTest {
  private final List<Level> rises = new ArrayList<>();
  private final ClusterLevel level = new ClusterLevel(rises::add);

  @Test
  void theLastReleaseHearsNothingAndLosesItsLinksWhenTheLevelRises() {
    Peer before = open(Release.OLDEST);
    assertThat(before.closed).isFalse();
    level.raise(Level.V7);
    Peer after = open(Release.OLDEST);
    assertThat(List.of(before, after)).allMatch(peer -> peer.closed && peer.sent.isEmpty());
  }

  @Test
  void aRiseIsAnnouncedOnceOnEachLinkAndRaisesItsReader() {
    Peer before = open(Release.CURRENT);
    assertThat(before.sent).isEmpty();
    level.raise(Level.V7);
    level.raise(Level.V7);
    level.raise(Level.V6);
    assertThat(rises).containsExactly(Level.V7);
    for (Peer peer : List.of(before, open(Release.CURRENT))) {
      var reader = new ClusterLevel(_ -> {});
      assertThat(peer.sent).singleElement().matches(bytes -> reader.onMessage(new Decoder(bytes)));
      assertThat(reader.get()).isEqualTo(Level.V7);
    }
  }

  @Test
  void otherMessagesAreLeftUnreadAndAnUnknownLevelIsMalformed() {
    var other = new Decoder(new byte[] {1, 7});
    assertThat(level.onMessage(other)).isFalse();
    assertThat(other.remaining()).isEqualTo(2);
    assertThatThrownBy(() -> level.onMessage(new Decoder(new byte[] {-1, 99})))
        .isInstanceOf(MalformedException.class);
    assertThat(level.get()).isEqualTo(Level.OLDEST);
  }

  private Peer open(Release release) {
    var peer = new Peer(release);
    level.onOpen(peer);
    return peer;
  }

  private static final class Peer implements Link {
    final List<byte[]> sent = new ArrayList<>();
    final Release release;
    boolean closed;

    Peer(Release release) {
      this.release = release;
    }

    @Override
    public Endpoint peer() {
      return new Endpoint(Endpoint.Role.NODE, 0, 1, 0);
    }

    @Override
    public Release peerRelease() {
      return release;
    }

    @Override
    public void send(Encodable message) {
      sent.add(Encoder.bytesOf(message));
    }

    @Override
    public boolean isWritable() {
      return !closed;
    }

    @Override
    public void close() {
      closed = true;
    }
  }
}
