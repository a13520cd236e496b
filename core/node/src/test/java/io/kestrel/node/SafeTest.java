package io.kestrel.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Endpoint;
import io.kestrel.node.link.SealMessage;
import io.kestrel.node.link.SealMessage.Found;
import io.kestrel.node.link.ToShard;
import io.kestrel.protocol.Readiness;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SafeTest {
  private static final Endpoint NODE = new Endpoint(Endpoint.Role.NODE, 0, 1, 0);
  private static final long ID = 7;
  private static final long GENERATION = 3;

  private final Safe safe = new Safe();

  @BeforeEach
  void put() {
    safe.put(NODE, 0, new SealMessage.Put(ID, GENERATION, 10));
  }

  @Test
  void aSealIsGivenOnce() {
    assertThat(take(GENERATION, false)).isEqualTo(Found.SAME);
    assertThat(take(GENERATION, true)).isEqualTo(Found.NONE);
  }

  @Test
  void theOriginalOfACopiedDiskLearnsThatTheCopyHasRun() {
    assertThat(take(GENERATION, true)).isEqualTo(Found.SAME);
    assertThat(take(GENERATION, false)).isEqualTo(Found.OTHER);
    safe.put(NODE, 0, new SealMessage.Put(ID + 1, GENERATION, 11));
    assertThat(take(GENERATION, false)).isEqualTo(Found.OTHER);
    assertThat(take(GENERATION, false)).as("at its next start").isEqualTo(Found.OTHER);
  }

  @Test
  void aRecoveryVoidsTheSealOfAnEarlierGeneration() {
    safe.onHosting(NODE, new ToShard.Hosting(0, GENERATION + 1, Readiness.SERVING));
    assertThat(take(GENERATION, true)).isEqualTo(Found.OTHER);
    assertThat(take(GENERATION + 1, false)).isEqualTo(Found.NONE);
  }

  private Found take(long generation, boolean recovering) {
    return safe.take(NODE, 0, new SealMessage.Take(ID, generation, recovering)).found();
  }
}
