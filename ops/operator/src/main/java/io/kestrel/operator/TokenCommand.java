package io.kestrel.operator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.kestrel.api.AdminClient;
import io.kestrel.api.ApiException;
import io.kestrel.api.Fields;
import io.kestrel.api.TokenSpec;
import io.kestrel.config.setup.PrivateFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code hss token}. */
@Command(
    name = "token",
    description = "Creates, lists and revokes the tokens that every site takes.",
    subcommands = {
      TokenCommand.Create.class,
      TokenCommand.ListAll.class,
      TokenCommand.Revoke.class
    })
public final class TokenCommand {
  private TokenCommand() {}

  @Command(name = "create", description = "Prints a new token. It cannot be shown again.")
  static final class Create extends ApiCommand {
    @Parameters(paramLabel = "NAME", description = "Who holds it, for the audit log.")
    String name = "";

    @Option(
        names = "--role",
        required = true,
        paramLabel = "ROLE",
        description = "monitor, care, export, feed, provisioning, backup or operator.")
    String role = "";

    @Option(
        names = "--expires",
        required = true,
        paramLabel = "TIME",
        description = "How long it lasts, as in 90d.")
    Duration life = Duration.ZERO;

    @Option(
        names = "--imsi-prefix",
        paramLabel = "DIGITS",
        split = ",",
        description = "Confine it to a tenant's subscribers.")
    @Nullable List<String> prefixes;

    @Option(
        names = "--grant",
        paramLabel = "KIND:VALUE",
        split = ",",
        description = "What a tenant may give its subscribers, as in msisdn:4477 or profile:gold.")
    @Nullable List<String> grants;

    @Option(
        names = "--out",
        paramLabel = "FILE",
        description = "Write it to a new file that only you can read, for --token-file.")
    @Nullable Path out;

    @Override
    protected void run(AdminClient api) throws IOException {
      if (out == null) {
        handOver(
            api,
            secret -> {
              say(secret);
              if (System.out.checkError()) {
                throw new IOException("the output takes nothing");
              }
            });
        return;
      }
      if (Files.exists(out)) {
        throw ApiException.invalid(out + " exists, and may hold a token: name another file");
      }
      try (var file = new PrivateFile(out)) {
        handOver(
            api,
            secret -> {
              file.out().write((secret + "\n").getBytes(UTF_8));
              file.commit();
            });
      }
      say("Created " + name + ", in " + out + ".");
    }

    private interface Keeper {
      void keep(String secret) throws IOException;
    }

    /** A token that nobody has would only block its name. */
    private void handOver(AdminClient api, Keeper keeper) throws IOException {
      String secret = create(api);
      try {
        keeper.keep(secret);
      } catch (IOException e) {
        warn("The token could not be written, so it is revoked.");
        api.call("DELETE", TokenSpec.PATH + "/" + name, null, TokenSpec.Revoked.class);
        throw e;
      }
    }

    private String create(AdminClient api) {
      String expires = Instant.now().plus(life).truncatedTo(ChronoUnit.SECONDS).toString();
      var wanted = new TokenSpec(name, role, expires, prefixes, grants);
      return requireNonNull(
          api.call("POST", TokenSpec.PATH, wanted, TokenSpec.View.class).secret());
    }
  }

  @Command(name = "list", description = "Lists them, without those in the agents' files.")
  static final class ListAll extends ApiCommand {
    @Override
    protected void run(AdminClient api) {
      List<List<Object>> rows = new ArrayList<>();
      rows.add(List.of("NAME", "ROLE", "EXPIRES", "CREATED BY", "IMSI PREFIXES", "GRANTS"));
      for (var token : api.call("GET", TokenSpec.PATH, null, TokenSpec.Listed.class).tokens()) {
        boolean expired = Instant.parse(token.expires()).isBefore(Instant.now());
        rows.add(
            List.of(
                token.name(),
                token.role(),
                token.expires() + (expired ? " (expired)" : ""),
                token.createdBy(),
                token.imsiPrefixes().isEmpty() ? "all" : String.join(",", token.imsiPrefixes()),
                String.join(",", requireNonNullElse(token.grants(), List.of()))));
      }
      sayTable(rows);
    }
  }

  @Command(
      name = "revoke",
      description = "Ends a token and those that it has created, with their feeds and followers.")
  static final class Revoke extends ApiCommand {
    @Parameters(paramLabel = "NAME")
    String name = "";

    @Override
    protected void run(AdminClient api) {
      String path = TokenSpec.PATH + "/" + Fields.name("a token's name", name);
      List<String> others = api.call("DELETE", path, null, TokenSpec.Revoked.class).alsoRevoked();
      say("Revoked " + name + ".");
      if (others != null && !others.isEmpty()) {
        say("With it went the tokens that came from it: " + String.join(", ", others) + ".");
      }
    }
  }
}
