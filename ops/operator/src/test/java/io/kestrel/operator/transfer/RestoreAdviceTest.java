package io.kestrel.operator.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.backup.Span;
import org.junit.jupiter.api.Test;

class RestoreAdviceTest extends WrittenFolder {
  @Test
  void aMissingKeyIsAskedForBeforeAnyChangeIsGivenUp() throws Exception {
    Span span = full(FIRST, 0, row(1, 10, false));
    changeKeys();
    piece(span, 1, true, 0, row(2, 20, false));
    var check = new RestoreCommand();
    check.file = folder;
    check.keyFiles = keyFiles.subList(0, 1);
    check.dryRun = true;

    assertThatThrownBy(check::call)
        .satisfies(refusal ->
            assertThat(refusal.getMessage())
                .containsSubsequence("each with a --key", "Only if", "--accept-damage"));
  }
}
