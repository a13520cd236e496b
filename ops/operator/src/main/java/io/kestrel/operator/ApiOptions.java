package io.kestrel.operator;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.api.AdminClient;
import io.kestrel.api.ApiException;
import io.kestrel.api.Json;
import io.kestrel.config.Certificates;
import io.kestrel.config.Secrets;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say which admin API a command calls. */
public final class ApiOptions {
  @Option(
      names = "--admin",
      paramLabel = "URL",
      defaultValue = "${env:HSS_ADMIN}",
      description = "An agent's admin API (or HSS_ADMIN).")
  @Nullable String admin;

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      defaultValue = "${env:HSS_TOKEN_FILE}",
      description = "The file of a token (or HSS_TOKEN_FILE).")
  @Nullable Path tokenFile;

  @Option(
      names = "--ca",
      paramLabel = "FILE",
      defaultValue = "${env:HSS_CA}",
      description = "The authority to trust for https, in PEM (or HSS_CA).")
  @Nullable Path ca;

  @Option(
      names = "--dir",
      paramLabel = "LAB",
      description = "A lab's folder, in place of --admin, --token-file and --ca.")
  @Nullable Path lab;

  /** Whether the options or the environment name a cluster. */
  public boolean isGiven() {
    return lab != null || admin != null;
  }

  /** The named agent or, in a lab, the first that is ready. */
  public AdminClient open() throws IOException {
    List<AdminClient> clients = openAll(List.of());
    AdminClient chosen =
        clients.size() == 1
            ? clients.getFirst()
            : clients.stream()
                .filter(AdminClient::isReady)
                .findFirst()
                .or(() -> clients.stream().filter(AdminClient::isAlive).findFirst())
                .orElse(clients.getFirst());
    clients.stream().filter(client -> !client.equals(chosen)).forEach(AdminClient::close);
    return chosen;
  }

  /** The named agent or a lab's agents, and some more that take the same token. */
  public List<AdminClient> openAll(List<URI> more) throws IOException {
    List<URI> agents = new ArrayList<>();
    String token;
    if (lab != null) {
      JsonNode description = Json.MAPPER.readTree(Files.readAllBytes(lab.resolve("lab.json")));
      for (JsonNode site : description.path("sites")) {
        agents.add(URI.create(site.path("admin").asText()));
        site.path("otherAdmins").forEach(other -> agents.add(URI.create(other.asText())));
      }
      token = description.path("adminToken").asText();
    } else if (admin != null && tokenFile != null) {
      agents.add(urlOf(admin));
      token = Secrets.read(tokenFile);
    } else {
      throw ApiException.invalid(
          "name the cluster, with --admin URL and --token-file FILE, or with --dir LAB");
    }
    agents.addAll(more);
    if (!token.matches("\\p{Graph}+")) {
      throw ApiException.invalid("the token file must hold one token, on one line");
    }
    Optional<SSLContext> tls = ca == null ? Optional.empty() : Optional.of(trusting(ca));
    return agents.stream().map(agent -> new AdminClient(agent, token, tls)).toList();
  }

  private static URI urlOf(String text) {
    try {
      return new URI(text);
    } catch (URISyntaxException e) {
      throw ApiException.invalid(AdminClient.NOT_A_URL);
    }
  }

  private static SSLContext trusting(Path file) throws IOException {
    try {
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      for (Certificate authority : Certificates.in(file)) {
        store.setCertificateEntry("authority" + store.size(), authority);
      }
      var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(store);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IOException(file + " is not a certificate in PEM", e);
    }
  }
}
