package io.kestrel.operator.transfer;

import io.kestrel.api.ApiException;
import io.kestrel.importer.TransportKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options for keys that a file holds encrypted. */
final class TransportOptions {
  @Option(
      names = "--transport-key-file",
      paramLabel = "FILE",
      description = "The key, in hex, under which the file's keys are encrypted.")
  @Nullable Path keyFile;

  @Option(
      names = "--transport-cipher",
      paramLabel = "CIPHER",
      description = "aes_cbc, aes_ecb, des3_cbc or des3_ecb.")
  TransportKey.@Nullable Mode mode;

  @Option(
      names = "--transport-iv",
      paramLabel = "HEX",
      description =
          "The IV of CBC (default: 0x23 bytes for AES, as pySim, and zeros for triple DES).")
  @Nullable String iv;

  @Option(
      names = "--transport-check",
      paramLabel = "HEX",
      description = "The key's check value: six hex digits.")
  @Nullable String checkValue;

  Optional<TransportKey> key() throws IOException {
    if (keyFile == null && mode == null && iv == null && checkValue == null) {
      return Optional.empty();
    }
    if (keyFile == null || mode == null) {
      throw ApiException.invalid("give --transport-key-file and --transport-cipher together");
    }
    return Optional.of(new TransportKey(Files.readString(keyFile).strip(), mode, iv, checkValue));
  }
}
