package io.kestrel.interop.rig;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** The one Erlang node that runs peers.erl. It ends when its input does, with this JVM. */
final class Erlang {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Path SOURCES = Path.of("src/test/erlang").toAbsolutePath();
  private static @Nullable Erlang shared;

  private final AtomicInteger ids = new AtomicInteger();
  private final Map<Integer, CompletableFuture<JsonNode>> replies = new ConcurrentHashMap<>();
  private final Map<Integer, Queue<JsonNode>> inboxes = new ConcurrentHashMap<>();
  private final Process process;
  private final PrintWriter input;

  private Erlang() throws IOException, InterruptedException {
    Path folder = Files.createDirectories(TestLab.FOLDER.resolve("erlang"));
    Program.run("erlc -Werror +warn_missing_spec_all -o", folder, SOURCES.resolve("peers.erl"));
    process =
        new ProcessBuilder("erl", "+S", "1", "-noshell", "-run", "peers", "main", "" + SOURCES)
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .start();
    input = new PrintWriter(process.getOutputStream(), true, UTF_8);
    Thread.ofPlatform().daemon().start(() -> process.inputReader().lines().forEach(this::onLine));
  }

  static synchronized Erlang get() throws IOException, InterruptedException {
    if (shared == null) {
      shared = new Erlang();
    }
    return shared;
  }

  /** Starts a peer whose incoming requests go to the inbox, and returns its number. */
  int start(String host, String realm, Queue<JsonNode> inbox) {
    int peer = ids.incrementAndGet();
    inboxes.put(peer, inbox);
    run("start", peer, Request.term(host), Request.term(realm));
    return peer;
  }

  JsonNode run(String command, int peer, String... terms) {
    int id = ids.incrementAndGet();
    var reply = new CompletableFuture<JsonNode>();
    replies.put(id, reply);
    String rest = terms.length == 0 ? "" : "," + String.join(",", terms);
    input.printf("{%d, {%s,%d%s}}.%n", id, command, peer, rest);
    assertThat(input.checkError()).as("Erlang has ended").isFalse();
    return faultless(reply.orTimeout(TestLab.PATIENCE.toSeconds(), TimeUnit.SECONDS).join());
  }

  /** Fails if OTP found fault with what it decoded. */
  static JsonNode faultless(JsonNode line) {
    assertThat(new Avps(line).texts("errors")).as("OTP's errors in %s", line.get("name")).isEmpty();
    return line;
  }

  private void onLine(String text) {
    JsonNode line;
    try {
      line = JSON.readTree(text);
    } catch (IOException e) {
      System.err.println("erl: " + text);
      return;
    }
    if (line.has("wire")) {
      Recording.add(Request.hex(line.get("wire").textValue()));
    } else if (line.has("peer")) {
      inboxes.get(line.get("peer").intValue()).add(line);
    } else if (line.has("id")) {
      replies.remove(line.get("id").intValue()).complete(line);
    }
  }
}
