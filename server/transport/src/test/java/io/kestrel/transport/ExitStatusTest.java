package io.kestrel.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;

class ExitStatusTest {
  @Test
  void eachCauseHasItsOwnStatusHoweverItIsWrapped() {
    assertThat(ExitStatus.of(new UncheckedIOException(new IOException("Input/output error"))))
        .isEqualTo(ExitStatus.DISK_FAILURE);
    assertThat(ExitStatus.of(new CompletionException(new OutOfMemoryError())))
        .isEqualTo(ExitStatus.OUT_OF_MEMORY);
    assertThat(ExitStatus.of(new IllegalStateException())).isEqualTo(ExitStatus.BROKEN_INVARIANT);
  }
}
