package io.kestrel.admin;

import io.javalin.Javalin;
import io.javalin.http.Context;
import io.javalin.http.HttpResponseException;
import io.javalin.http.HttpStatus;
import io.kestrel.admin.access.AuditLog;
import io.kestrel.admin.access.TokenCheck;
import io.kestrel.admin.access.TokenRoutes;
import io.kestrel.admin.cluster.AgentThread;
import io.kestrel.admin.cluster.Cluster;
import io.kestrel.admin.feed.FeedRoute;
import io.kestrel.admin.operate.AgentRoutes;
import io.kestrel.admin.operate.AuditRoute;
import io.kestrel.admin.operate.BackupRoute;
import io.kestrel.admin.operate.CancelRoutes;
import io.kestrel.admin.operate.ClaimsRoute;
import io.kestrel.admin.operate.ClusterIdRoutes;
import io.kestrel.admin.operate.CopiesRoutes;
import io.kestrel.admin.operate.FaultRoutes;
import io.kestrel.admin.operate.FinalizeRoute;
import io.kestrel.admin.operate.FollowRoutes;
import io.kestrel.admin.operate.ForgetRoute;
import io.kestrel.admin.operate.KnownLedgers;
import io.kestrel.admin.operate.NodeRoutes;
import io.kestrel.admin.operate.ReplicaRoutes;
import io.kestrel.admin.operate.SiteRoutes;
import io.kestrel.admin.operate.SurchargeRoutes;
import io.kestrel.admin.operate.SuspendRoute;
import io.kestrel.admin.operate.TornSwapsRoute;
import io.kestrel.admin.operate.WaiveRoute;
import io.kestrel.admin.provision.Bodies;
import io.kestrel.admin.provision.BulkRoute;
import io.kestrel.admin.provision.CatalogueRoutes;
import io.kestrel.admin.provision.CheckRoute;
import io.kestrel.admin.provision.ItemRoutes;
import io.kestrel.admin.provision.ListRoute;
import io.kestrel.admin.provision.RewrittenRoute;
import io.kestrel.admin.provision.SearchRoutes;
import io.kestrel.admin.provision.SubscriberRoutes;
import io.kestrel.admin.provision.SwapRoute;
import io.kestrel.admin.watch.AgentCounts;
import io.kestrel.admin.watch.ExpiringTokens;
import io.kestrel.admin.watch.Metrics;
import io.kestrel.admin.watch.PeerWatch;
import io.kestrel.admin.watch.Pulse;
import io.kestrel.admin.watch.Survey;
import io.kestrel.api.ApiException;
import io.kestrel.api.BackupPiece;
import io.kestrel.api.CatalogueSpec;
import io.kestrel.api.ChangeLines;
import io.kestrel.api.ClusterId;
import io.kestrel.api.ItemSpec;
import io.kestrel.api.LocatedPhones;
import io.kestrel.api.Rewritten;
import io.kestrel.api.TokenSpec;
import io.kestrel.api.TornSwaps;
import io.kestrel.api.WaitingTexts;
import io.kestrel.protocol.Item;
import java.io.IOException;
import java.security.PublicKey;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Every path of the API. All under /v1 need a token, and openapi.yaml describes them. */
final class Routes {
  private static final Logger LOG = LoggerFactory.getLogger(Routes.class);

  private final Javalin http;
  private final Cluster cluster;

  Routes(Javalin http, Cluster cluster) {
    this.http = http;
    this.cluster = cluster;
  }

  void guard(TokenCheck gate, AuditLog audit) {
    http.before(request ->
        request
            .header("Cache-Control", "no-store")
            .header("X-Content-Type-Options", "nosniff")
            .header(
                "Content-Security-Policy",
                "default-src 'self'; base-uri 'none'; frame-ancestors 'none'; form-action 'none'"));
    http.before("/v1/*", gate::admit);
    http.before("/v1/*", BoundedConnector::keep);
    http.after("/v1/*", audit::record);
    http.exception(ApiException.class, (e, request) -> refuse(request, e.status(), e.reason()));
    http.exception(
        HttpResponseException.class,
        (e, request) -> refuse(request, e.getStatus(), reasonFor(e.getStatus(), request)));
    http.exception(
        IOException.class,
        (_, request) -> refuse(request, ApiException.INVALID, "the connection broke off"));
    http.exception(
        Exception.class,
        (e, request) -> {
          LOG.error("{} {} failed", request.method(), request.matchedPath(), e);
          refuse(
              request,
              HttpStatus.INTERNAL_SERVER_ERROR.getCode(),
              "the agent failed to serve this: see its log");
        });
  }

  void watch(Metrics metrics, AgentCounts counts, PeerWatch peers, Pulse pulse) {
    http.get("/healthz", request -> request.json(Map.of("alive", true)));
    http.get("/readyz", request -> ready(request, pulse));
    http.get(
        "/metrics",
        request -> {
          var expiringTokens = ExpiringTokens.count(cluster);
          var status = peers.complete(Survey.take(cluster).status());
          request
              .contentType("text/plain; version=0.0.4; charset=utf-8")
              .result(metrics.scrape(status, expiringTokens.join()));
        });
    http.after("/v1/*", metrics::countCall);
    http.get("/v1/status", request -> request.json(peers.complete(Survey.take(cluster).status())));
    http.get("/v1/peers", request -> request.json(peers.peers()));
    http.get("/v1/traffic", request -> request.json(counts.traffic()));
  }

  void provision() {
    var subscribers = new SubscriberRoutes(cluster);
    var list = new ListRoute(cluster);
    var search = new SearchRoutes(cluster);
    http.get(
        "/v1/subscribers",
        request -> {
          if (SearchRoutes.isFiltered(request)) {
            search.list(request);
          } else {
            list.all(request);
          }
        });
    http.get("/v1/subscribers:count", search::count);
    http.get(TornSwaps.PATH, new TornSwapsRoute(cluster)::get);
    http.get(Rewritten.PATH, new RewrittenRoute(cluster)::get);
    http.get("/v1/iccids/{iccid}", request -> subscribers.get(request, search.imsiOfCard(request)));
    http.post("/v1/subscribers/{imsi}:swap", new SwapRoute(cluster)::post);
    http.get("/v1/partitions/{partition}/subscribers", list::ofPartition);
    http.get("/v1/subscribers/{imsi}", subscribers::get);
    http.put("/v1/subscribers/{imsi}", subscribers.inTurn(subscribers::put));
    http.patch("/v1/subscribers/{imsi}", subscribers.inTurn(subscribers::patch));
    http.delete("/v1/subscribers/{imsi}", subscribers.inTurn(subscribers::delete));
    http.put("/v1/subscribers/{imsi}/tombstone", subscribers.inTurn(subscribers::putTombstone));
    http.get("/v1/numbers/{msisdn}", subscribers::getByNumber);
    http.post("/v1/subscribers:bulk", new BulkRoute(cluster)::post);
    http.post("/v1/subscribers:check", new CheckRoute(cluster)::post);

    var catalogue = new CatalogueRoutes(cluster);
    http.get(CatalogueSpec.PATH, catalogue::get);
    http.put(CatalogueSpec.PATH, catalogue::put);
    for (Item.Kind kind : Item.Kind.values()) {
      var items = new ItemRoutes(cluster, kind);
      String path = "/v1/" + ItemSpec.collectionOf(kind);
      http.get(path, request -> catalogue.list(request, kind));
      http.get(path + "/{name}", items::get);
      http.put(path + "/{name}", items::put);
      http.delete(path + "/{name}", items::delete);
    }
    var profiles = new ItemRoutes(cluster, Item.Kind.PROFILE);
    http.put("/v1/profiles/{name}/apns/{apn}", profiles::putApn);
    http.delete("/v1/profiles/{name}/apns/{apn}", profiles::deleteApn);
  }

  void follow() {
    http.get(ChangeLines.PATH, new FeedRoute(cluster)::get);
  }

  void grant(TokenRoutes tokens) {
    http.get("/v1/token", TokenRoutes::describe);
    http.get(TokenSpec.PATH, tokens::list);
    http.post(
        TokenSpec.PATH, request -> tokens.create(request, Bodies.parse(request, TokenSpec.class)));
    http.delete(TokenSpec.PATH + "/{name}", tokens::revoke);
  }

  void operate(List<AgentThread> threads, Supplier<Optional<PublicKey>> backupKey) {
    var copies = new CopiesRoutes(cluster);
    http.get("/v1/subscribers/{imsi}/sites", copies::byImsi);
    http.get("/v1/numbers/{msisdn}/sites", copies::byNumber);

    var sites = new SiteRoutes(cluster);
    http.put("/v1/sites/{site}/drain", sites::drain);
    http.delete("/v1/sites/{site}/drain", sites::undrain);
    var nodes = new NodeRoutes(cluster);
    http.put("/v1/nodes/{node}/drain", nodes::drain);
    http.delete("/v1/nodes/{node}/drain", nodes::undrain);
    http.post("/v1/sites/{site}/suspend", new SuspendRoute(cluster)::post);
    http.post("/v1/sites/{site}/waive", new WaiveRoute(cluster)::post);
    var id = new ClusterIdRoutes(cluster);
    http.get(ClusterId.PATH, id::get);
    http.post(ClusterId.UNDOS_PATH, id::countUndo);
    http.post(ClusterId.RESTORED_PATH, id::countRestore);
    http.post("/v1/cluster/finalize", new FinalizeRoute(cluster)::post);
    http.post("/v1/partitions/{partition}/claims", new ClaimsRoute(cluster)::post);
    var replicas = new ReplicaRoutes(cluster);
    http.post("/v1/partitions/{partition}/compare", replicas::compare);
    http.post("/v1/partitions/{partition}/sites/{site}/rebuild", replicas::rebuild);
    var faults = new FaultRoutes(cluster);
    http.get("/v1/faults", faults::list);
    http.post("/v1/partitions/{partition}/faults/{entry}/set-aside", faults::setAside);
    http.post("/v1/partitions/{partition}/faults/{entry}/resume", faults::resume);
    http.post("/v1/partitions/{partition}/faults/{entry}/discard", faults::discard);
    http.delete("/v1/peers/{host}/notices", new ForgetRoute(cluster, threads)::delete);
    http.get("/v1/audit/{partition}", new AuditRoute(cluster)::get);
    http.post("/v1/backup", new BackupRoute(cluster, backupKey)::post);
    var follow = new FollowRoutes(cluster, backupKey);
    http.get(BackupPiece.Start.PATH, follow::start);
    http.get(BackupPiece.PATH, follow::piece);
    http.delete(BackupPiece.Start.PATH, follow::end);
    http.delete("/v1/backup/ledger", new KnownLedgers(cluster)::forget);

    var surcharge = new SurchargeRoutes(cluster);
    http.get("/v1/surcharge", surcharge::get);
    http.get("/v1/surcharge/partitions", surcharge::getEach);
    http.post("/v1/surcharge", surcharge::raise);
    http.delete("/v1/surcharge", surcharge::end);

    var cancels = new CancelRoutes(cluster);
    http.post("/v1/subscribers/{imsi}/cancel", cancels::cancel);
    http.post("/v1/unlocated", cancels::suspect);
    http.post("/v1/unlocated/cancels", cancels::renew);
    http.post("/v1/unlocated/debts", cancels::renewDebts);
    http.post(WaitingTexts.PATH, cancels::awaitTexts);
    http.post(LocatedPhones.PATH, cancels::locate);
    http.delete("/v1/unlocated", cancels::endSuspicion);
    var agent = new AgentRoutes(cluster, threads);
    http.get("/v1/cancels", agent::cancels);
    http.get("/v1/reset", agent::resetScope);
    http.post("/v1/reset", agent::reset);
    http.post("/v1/subscribers/{imsi}/trace", agent::trace);
  }

  private void ready(Context request, Pulse pulse) {
    if (!pulse.beats()) {
      throw new ApiException(ApiException.UNAVAILABLE, "a Diameter thread has stood still for 1 s");
    }
    if (!cluster.isReady()) {
      throw new ApiException(
          ApiException.UNAVAILABLE, "some partitions are served at no site within reach");
    }
    if (cluster.isStarting()) {
      throw new ApiException(
          ApiException.UNAVAILABLE, "no peer is admitted until this site has caught up");
    }
    if (cluster.isRestoring()) {
      throw new ApiException(ApiException.UNAVAILABLE, "no peer is admitted during a restore");
    }
    request.json(Map.of("ready", true));
  }

  private static String reasonFor(int code, Context request) {
    HttpStatus status = HttpStatus.forStatus(code);
    return status == HttpStatus.NOT_FOUND || status == HttpStatus.METHOD_NOT_ALLOWED
        ? ApiException.noSuchCall(code, request.req().getMethod(), request.path()).reason()
        : status.getMessage();
  }

  private static void refuse(Context request, int status, String reason) {
    if (status == ApiException.UNAVAILABLE) {
      request.header("Retry-After", "1");
    }
    request.header(ApiException.MARK, Integer.toString(status));
    request.status(status).json(new ApiException.Body(reason));
  }
}
