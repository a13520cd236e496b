package io.kestrel.config;

import io.kestrel.aka.HomeKey;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A private key that reveals SUCIs. A node gets it as it gets a {@link MasterKey}. */
public record HomeKeyEntry(
    int id, HomeKey.Profile profile, @Nullable Path file, @Default("[]") List<String> command) {
  public static final int HIGHEST_ID = 255;

  public HomeKeyEntry {
    InvalidSetting.requireRange("id", id, 0, HIGHEST_ID);
    var _ = new MasterKey(file, command);
  }

  HomeKey read() {
    try {
      return new HomeKey(profile, new MasterKey(file, command).read());
    } catch (ConfigException | IllegalArgumentException e) {
      throw new ConfigException(String.valueOf(e.getMessage()).replace("master key", "home key"));
    }
  }
}
