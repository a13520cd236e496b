package io.kestrel.interop.rig;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** An outside program, and the Debian packages that bring it. */
public enum Program {
  CURL("curl", "curl"),
  ERLANG("erl", "erlang-diameter erlang-dev", "erlc", "diameterc"),
  FREEDIAMETER("freeDiameterd", "freediameterd"),
  KAMAILIO("kamailio", "kamailio kamailio-ims-modules kamailio-presence-modules"),
  NGHTTP2("h2load", "nghttp2-client nghttp2-server", "nghttpd"),
  OPENSSL("openssl", "openssl"),
  OSMO_AUC_GEN("osmo-auc-gen", "libosmocore-utils"),
  PROMTOOL("promtool", "prometheus"),
  TSHARK("tshark", "tshark", "text2pcap");

  final String command;
  final String packages;
  private final boolean installed;

  Program(String command, String packages, String... companions) {
    this.command = command;
    this.packages = packages;
    installed = isOnPath(command) && Stream.of(companions).allMatch(Program::isOnPath);
  }

  boolean isInstalled() {
    return installed;
  }

  /** Runs the words, split at spaces, and then the rest. Returns the output of a success. */
  public static String run(String words, Object... rest) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of(words.split(" ", -1)));
    Stream.of(rest).forEach(argument -> command.add(argument.toString()));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as("exit code of %s:%n%s", command, output).isZero();
    return output;
  }

  private static boolean isOnPath(String command) {
    return Stream.of(System.getenv("PATH").split(File.pathSeparator))
        .anyMatch(folder -> Files.isExecutable(Path.of(folder, command)));
  }
}
