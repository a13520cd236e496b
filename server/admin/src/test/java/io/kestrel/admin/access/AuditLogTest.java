package io.kestrel.admin.access;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuditLogTest {
  @Test
  void theNextMinutesFirstFailedLoginCountsThoseThatGotNoLine() {
    var logins = new FailedLogins();
    for (int i = 0; i < FailedLogins.LINES_A_MINUTE + 7; i++) {
      assertThat(logins.add(i).isPresent()).isEqualTo(i < FailedLogins.LINES_A_MINUTE);
    }
    assertThat(logins.add(60_000_000_000L)).hasValue(7);
    assertThat(logins.add(60_000_000_000L)).hasValue(0);
  }

  @Test
  void aLineThatWasCutShortIsNotContinued(@TempDir Path folder) throws IOException {
    Path file = Files.writeString(folder.resolve("audit.log"), "{\"status\":200}\n{\"sta");
    new AuditLog(new AuditPlace(file, 1 << 30, 1)).close();
    assertThat(Files.readString(file)).isEqualTo("{\"status\":200}\n");
    new AuditLog(new AuditPlace(file, 1 << 30, 1)).close();
    assertThat(Files.readString(file)).isEqualTo("{\"status\":200}\n");
  }
}
