package io.kestrel.config;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Asks a key service for a master key, through a program of the operator's. */
final class KeyCommand {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final int MOST_BYTES = 1024;

  /** A reload must work while the service is down, so a command that has succeeded runs no more. */
  private static final Map<List<String>, byte[]> KNOWN = new ConcurrentHashMap<>();

  private KeyCommand() {}

  static byte[] key(List<String> command) {
    return KNOWN.computeIfAbsent(command, _ -> run(command, PATIENCE)).clone();
  }

  /** No message repeats the arguments or the output, since either may hold a secret. */
  static byte[] run(List<String> command, Duration patience) {
    String program = command.getFirst();
    try {
      Process process =
          new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
      try {
        process.getOutputStream().close();
        if (!process.waitFor(patience)) {
          throw new ConfigException(program + " gave no key within " + patience.toSeconds() + " s");
        }
        if (process.exitValue() != 0) {
          throw new ConfigException(program + " failed with status " + process.exitValue());
        }
        // All of it is in the pipe by now, which a helper of the command may keep open for good.
        InputStream pipe = process.getInputStream();
        String output =
            new String(pipe.readNBytes(Math.min(pipe.available(), MOST_BYTES)), US_ASCII);
        return Secrets.masterKey(output.strip(), "the output of " + program);
      } finally {
        process.descendants().forEach(ProcessHandle::destroyForcibly);
        process.destroyForcibly();
      }
    } catch (IOException _) {
      throw new ConfigException(program + " cannot be run; check its path and its permissions");
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new ConfigException("the wait for " + program + " was interrupted");
    }
  }
}
