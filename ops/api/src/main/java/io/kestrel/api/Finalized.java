package io.kestrel.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.util.List;

/**
 * The end of an upgrade.
 *
 * @param absent the processes that nobody hears, which take the level when they return
 */
public record Finalized(int level, List<String> absent) {
  /** Asks for it. {@code without} names the sites and processes that may be silent. */
  public static Finalized request(AdminClient api, List<String> without) {
    String query =
        without.isEmpty() ? "" : "?without=" + URLEncoder.encode(String.join(",", without), UTF_8);
    return api.call("POST", "/v1/cluster/finalize" + query, null, Finalized.class);
  }
}
