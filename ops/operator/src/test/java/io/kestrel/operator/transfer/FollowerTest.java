package io.kestrel.operator.transfer;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import io.kestrel.api.BackupPiece;
import io.kestrel.backup.Span;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A follower before a played agent, which gives pieces and breaks off every full backup. */
class FollowerTest extends WrittenFolder {
  private Span span;
  private volatile boolean askedForAFullBackup;

  @Test
  @Timeout(60)
  void itEndsIfItCannotStoreItsChangesWhileAFullBackupIsDue() throws IOException {
    span = full(FIRST, 0);
    piece(span, 1, true, 0);
    try (var agent = new PlayedAgent(this::serve)) {
      var follower =
          new Follower(
              archive,
              new Agents(List.of(agent.api), "1", "1", _ -> {}),
              Duration.ofDays(-99_999),
              Duration.ZERO,
              _ -> {});

      assertThatThrownBy(() -> follower.run(() -> {}))
          .hasMessageContaining("cannot append to " + span.stem());
    }
  }

  private Object serve(HttpExchange call) throws IOException {
    return switch (call.getRequestURI().getPath()) {
      case BackupPiece.Start.PATH -> new BackupPiece.Start(FIRST, "cursor");
      case BackupPiece.PATH -> {
        if (askedForAFullBackup) {
          Files.createDirectories(Path.of(span.stem() + ".cursor.part"));
        }
        yield new BackupPiece(new byte[1], "cursor", true, false);
      }
      default -> {
        askedForAFullBackup = true;
        yield "half a backup";
      }
    };
  }
}
