package io.kestrel.config;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.HexFormat;

/** Master keys and tokens, each one line in a file that is closed to other users. */
public final class Secrets {
  private static final int KEY_BYTES = 32;
  private static final int SHORTEST_TOKEN = 16;

  /** Kubernetes gives a secret to root, and lets the pod read it by its group. */
  private static final String MOUNTED_MODE = "r--r-----";

  private Secrets() {}

  /** 256 random bits in hex, which suit a master key and a token alike. */
  public static String generate() {
    byte[] secret = new byte[KEY_BYTES];
    new SecureRandom().nextBytes(secret);
    return HexFormat.of().formatHex(secret);
  }

  public static byte[] masterKey(Path file) {
    return masterKey(read(file), file.toString());
  }

  static byte[] masterKey(String text, String source) {
    if (!text.matches("\\p{XDigit}{" + 2 * KEY_BYTES + "}")) {
      throw new ConfigException(source + " is no master key, which is 64 hex digits on one line");
    }
    return HexFormat.of().parseHex(text);
  }

  public static String token(Path file) {
    String text = read(file);
    if (!text.matches("\\p{Graph}{" + SHORTEST_TOKEN + ",}")) {
      throw new ConfigException(
          file + " needs a token of at least 16 characters; make one with 'openssl rand -hex 32'");
    }
    return text;
  }

  /** The text of a secret file, which is refused if others could read or change it. */
  public static String read(Path file) {
    String text = YamlFile.textOf(file);
    try {
      String mode = PosixFilePermissions.toString(Files.getPosixFilePermissions(file));
      if (!mode.endsWith("------") && !mode.equals(MOUNTED_MODE)) {
        throw new ConfigException(file + " is open to other users; run 'chmod 600 " + file + "'");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return text.strip();
  }
}
