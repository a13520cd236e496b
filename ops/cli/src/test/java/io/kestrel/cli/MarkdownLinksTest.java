package io.kestrel.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.commonmark.node.AbstractVisitor;
import org.commonmark.node.Code;
import org.commonmark.node.Heading;
import org.commonmark.node.Image;
import org.commonmark.node.Link;
import org.commonmark.node.Text;
import org.commonmark.parser.Parser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

class MarkdownLinksTest {
  private static final String RELEASE_TEXTS = "release.texts";

  private final Map<Path, Page> pages = new HashMap<>();

  @Test
  void everyLinkOfTheRepositoryResolves() throws IOException {
    assertThat(
            deadLinks(
                Path.of("../.."), "README.md", "CHANGELOG.md", "docs", "journal", "verify/audit"))
        .isEmpty();
  }

  @Test
  @EnabledIfSystemProperty(
      named = RELEASE_TEXTS,
      matches = ".+",
      disabledReason = "needs -Prelease")
  void theArchiveHasNoJournalAndNoDeadLink() throws IOException {
    Path texts = Path.of(System.getProperty(RELEASE_TEXTS));
    assertThat(texts.resolve("docs/runbook.md")).exists();
    assertThat(texts.resolve("journal")).doesNotExist();
    assertThat(deadLinks(texts, ".")).isEmpty();
  }

  @Test
  void aMissingFileOrHeadingIsFound(@TempDir Path root) throws IOException {
    Files.writeString(
        root.resolve("a.md"),
        """
        # A site's `NO_OWNER`
        ## Twice
        ## Twice
        [1](#a-sites-no_owner) [2](a.md#twice-1) [3](https://example.org) `[4](code.md)`
        [5](#gone) ![6](gone.png) [7](..)
        """);
    assertThat(deadLinks(root, ".")).containsExactly("a.md: #gone", "a.md: gone.png", "a.md: ..");
  }

  private List<String> deadLinks(Path folder, String... parts) throws IOException {
    Path root = folder.toRealPath();
    List<String> dead = new ArrayList<>();
    for (String part : parts) {
      try (Stream<Path> files = Files.walk(root.resolve(part).normalize())) {
        for (Path file : files.filter(each -> each.toString().endsWith(".md")).toList()) {
          page(file).links.stream()
              .filter(link -> !link.matches("[a-z]+:.*") && !resolves(root, file, link))
              .forEach(link -> dead.add(root.relativize(file) + ": " + link));
        }
      }
    }
    return dead;
  }

  private boolean resolves(Path root, Path from, String link) {
    String[] parts = link.split("#", 2);
    Path target =
        parts[0].isEmpty() ? from : requireNonNull(from.getParent()).resolve(parts[0]).normalize();
    return target.startsWith(root)
        && Files.exists(target)
        && (parts.length == 1 || page(target).anchors.contains(parts[1]));
  }

  private Page page(Path file) {
    return pages.computeIfAbsent(file, Page::new);
  }

  /** A page's links, and the anchors that GitHub gives its headings. */
  private static final class Page extends AbstractVisitor {
    final List<String> links = new ArrayList<>();
    final Set<String> anchors = new HashSet<>();
    private final StringBuilder text = new StringBuilder();

    Page(Path file) {
      try {
        Parser.builder().build().parse(Files.readString(file)).accept(this);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public void visit(Heading heading) {
      text.setLength(0);
      visitChildren(heading);
      String anchor =
          text.toString().toLowerCase(Locale.ROOT).replaceAll("(?U)[^\\w -]", "").replace(' ', '-');
      String unique = anchor;
      for (int repeat = 1; !anchors.add(unique); repeat++) {
        unique = anchor + "-" + repeat;
      }
    }

    @Override
    public void visit(Text plain) {
      text.append(plain.getLiteral());
    }

    @Override
    public void visit(Code code) {
      text.append(code.getLiteral());
    }

    @Override
    public void visit(Link link) {
      links.add(link.getDestination());
      visitChildren(link);
    }

    @Override
    public void visit(Image image) {
      links.add(image.getDestination());
    }
  }
}
