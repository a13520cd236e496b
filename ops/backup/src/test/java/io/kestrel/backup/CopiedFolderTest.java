package io.kestrel.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CopiedFolderTest {
  private static final String LIVE = "a1";
  private static final String REHEARSAL = "b2";

  @Test
  void aCopyDoesNotSpeakForTheFollowerOfItsOriginal(@TempDir Path original, @TempDir Path copy)
      throws IOException {
    String id = new Archive(original).nameFollower();
    new Archive(original).notePlace(LIVE);
    try (DirectoryStream<Path> files = Files.newDirectoryStream(original)) {
      for (Path file : files) {
        Files.copy(file, copy.resolve(file.getFileName()));
      }
    }

    assertThat(new Archive(original).ownFollowerId(LIVE)).contains(id);
    assertThat(new Archive(copy).ownFollowerId(LIVE)).isEmpty();

    new Archive(copy).notePlace(REHEARSAL);
    assertThat(new Archive(copy).ownFollowerId(REHEARSAL)).contains(id);
    assertThat(new Archive(copy).ownFollowerId(LIVE)).as("after a rehearsal").isEmpty();
  }
}
