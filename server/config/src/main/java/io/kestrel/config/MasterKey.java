package io.kestrel.config;

import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Where a node gets a master key: from a file, or from a command that prints it. */
@ShortForm("file")
public record MasterKey(@Nullable Path file, @Default("[]") List<String> command) {
  public MasterKey {
    if ((file == null) == command.isEmpty()) {
      throw new IllegalArgumentException("give either a file or {command: [PROGRAM, ARGUMENT...]}");
    }
  }

  public static MasterKey in(Path file) {
    return new MasterKey(file, List.of());
  }

  public Stream<Path> files() {
    return Stream.ofNullable(file);
  }

  byte[] read() {
    return file != null ? Secrets.masterKey(file) : KeyCommand.key(command);
  }

  @JsonValue
  Object written() {
    return file != null ? file.toString() : Map.of("command", command);
  }
}
