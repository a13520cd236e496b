package io.kestrel.testing;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;

/** A page of docs/reference that a test makes from the code. */
public final class ReferencePage {
  private static final String REWRITE = "hss.rewriteReference";

  private final Path file;
  private final StringBuilder text = new StringBuilder();

  public ReferencePage(String name, String title) {
    file = Path.of("../../docs/reference", name);
    text.append("<!-- Generated from the code: see docs/development/testing.md. -->\n");
    paragraph("# " + title);
  }

  public void paragraph(String markdown) {
    text.append('\n').append(markdown.strip()).append('\n');
  }

  public void table(String... columns) {
    text.append('\n');
    row(columns);
    text.append(String.join("---", Collections.nCopies(columns.length + 1, "|"))).append('\n');
  }

  public void row(String... cells) {
    text.append("| ").append(String.join(" | ", cells)).append(" |\n");
  }

  /** Fails unless the committed page is this one. */
  public void assertCurrent() throws IOException {
    if (Boolean.getBoolean(REWRITE)) {
      Files.writeString(file, text);
    }
    assertEquals(
        text.toString(),
        Files.readString(file),
        file + " is stale: run this test with -D" + REWRITE);
  }
}
