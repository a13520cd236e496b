package io.kestrel.api.http;

import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLContext;
import org.apache.hc.client5.http.config.RequestConfig;
import org.apache.hc.client5.http.config.TlsConfig;
import org.apache.hc.client5.http.impl.async.CloseableHttpAsyncClient;
import org.apache.hc.client5.http.impl.async.HttpAsyncClients;
import org.apache.hc.client5.http.impl.nio.PoolingAsyncClientConnectionManagerBuilder;
import org.apache.hc.client5.http.ssl.DefaultClientTlsStrategy;
import org.apache.hc.core5.http.HeaderElements;
import org.apache.hc.core5.http.HttpHeaders;
import org.apache.hc.core5.http.HttpHost;
import org.apache.hc.core5.http.HttpRequest;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.http.message.BasicHttpRequest;
import org.apache.hc.core5.http.nio.AsyncEntityProducer;
import org.apache.hc.core5.http.nio.entity.BasicAsyncEntityProducer;
import org.apache.hc.core5.http2.HttpVersionPolicy;
import org.apache.hc.core5.io.CloseMode;
import org.apache.hc.core5.reactor.IOReactorConfig;
import org.apache.hc.core5.ssl.SSLContexts;
import org.apache.hc.core5.util.TimeValue;
import org.apache.hc.core5.util.Timeout;
import org.jspecify.annotations.Nullable;

/**
 * Connections that end with a reset, also when the process is killed. A plain close would wait
 * behind a load's unsent rows, and the agent would go on writing for a caller that has gone. The
 * JDK's HTTP clients cannot set SO_LINGER. No request is repeated or redirected.
 */
public final class Connections implements AutoCloseable {
  /** Well below a server's or proxy's idle timeout, so that no request meets its close. */
  private static final TimeValue MAX_IDLE = TimeValue.ofSeconds(10);

  private static final int KEEP_ALIVE_SECONDS = 20;

  private final CloseableHttpAsyncClient http;
  private final Map<String, String> commonHeaders;
  private final Set<Exchange> open = ConcurrentHashMap.newKeySet();

  private final Thread watch;

  /** Calls end once a GET of {@code probe} has had no answer for {@code patience}. */
  public Connections(
      Optional<SSLContext> tls, Map<String, String> commonHeaders, URI probe, Duration patience) {
    this.commonHeaders = commonHeaders;
    var pool =
        PoolingAsyncClientConnectionManagerBuilder.create()
            .setTlsStrategy(
                new DefaultClientTlsStrategy(tls.orElseGet(SSLContexts::createSystemDefault)))
            .setDefaultTlsConfig(
                TlsConfig.custom().setVersionPolicy(HttpVersionPolicy.FORCE_HTTP_1).build())
            .setMaxConnPerRoute(Integer.MAX_VALUE)
            .setMaxConnTotal(Integer.MAX_VALUE);
    http =
        HttpAsyncClients.custom()
            .setConnectionManager(pool.build())
            .setIOReactorConfig(
                IOReactorConfig.custom()
                    .setIoThreadCount(1)
                    // These find a connection that a host has forgotten, as by a reboot.
                    .setSoKeepAlive(true)
                    .setTcpKeepIdle(KEEP_ALIVE_SECONDS)
                    .setTcpKeepInterval(KEEP_ALIVE_SECONDS)
                    .setTcpKeepCount(3)
                    .setSoLinger(TimeValue.ZERO_MILLISECONDS)
                    .build())
            .setHttp1Config(
                Http1Config.custom().setWaitForContinueTimeout(Timeout.INFINITE).build())
            .setDefaultRequestConfig(
                RequestConfig.custom()
                    .setConnectionKeepAlive(MAX_IDLE)
                    .setAuthenticationEnabled(false)
                    .setProtocolUpgradeEnabled(false)
                    .build())
            .setIOSessionListener(new LastRead())
            .disableAutomaticRetries()
            .disableRedirectHandling()
            .disableCookieManagement()
            .disableContentCompression()
            .addExecInterceptorLast("connected", Exchange::onConnected)
            .build();
    http.start();
    watch =
        Thread.startVirtualThread(new SilenceWatch(open, () -> send("GET", probe, null), patience));
  }

  /** Begins a request. Headers come as name, value. */
  public Exchange send(String method, URI uri, byte @Nullable [] body, String... headers) {
    return begin(
        request(method, uri, headers),
        body == null ? null : new BasicAsyncEntityProducer(body, null));
  }

  /** Begins a POST of no stated length, and leaves its connection to no later request. */
  public Exchange stream(URI uri, Chunks body) {
    HttpRequest request = request("POST", uri);
    // A refusal could be lost once the body is on its way, so that waits (RFC 9110 10.1.1).
    request.addHeader(HttpHeaders.EXPECT, HeaderElements.CONTINUE);
    request.addHeader(HttpHeaders.CONNECTION, HeaderElements.CLOSE);
    return begin(request, body);
  }

  private Exchange begin(HttpRequest request, @Nullable AsyncEntityProducer body) {
    var exchange = new Exchange(body, open::remove);
    open.add(exchange);
    exchange.begin(http, request);
    return exchange;
  }

  private HttpRequest request(String method, URI uri, String... headers) {
    String query = uri.getRawQuery() == null ? "" : "?" + uri.getRawQuery();
    var request = new BasicHttpRequest(method, HttpHost.create(uri), uri.getRawPath() + query);
    commonHeaders.forEach(request::addHeader);
    for (int i = 0; i < headers.length; i += 2) {
      request.addHeader(headers[i], headers[i + 1]);
    }
    return request;
  }

  /** Also ends the requests that are under way. */
  @Override
  public void close() {
    watch.interrupt();
    open.forEach(Exchange::close);
    http.close(CloseMode.IMMEDIATE);
    // One may have begun meanwhile.
    open.forEach(Exchange::close);
  }
}
