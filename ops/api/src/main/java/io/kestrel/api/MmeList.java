package io.kestrel.api;

import io.kestrel.protocol.Host;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** MMEs, by the names that a request to them needs. */
public record MmeList(List<Mme> mmes) {
  /** An Origin-Host and Origin-Realm. */
  public record Mme(String host, String realm) {}

  public static MmeList of(List<Host> hosts) {
    return new MmeList(hosts.stream().map(host -> new Mme(host.name(), host.realm())).toList());
  }

  public List<Host> toHosts() {
    if (mmes == null
        || !mmes.stream().allMatch(mme -> mme != null && isName(mme.host) && isName(mme.realm))) {
      throw ApiException.invalid("'mmes' must list each MME's host and realm, as Diameter names");
    }
    return mmes.stream().map(mme -> new Host(mme.host, mme.realm)).toList();
  }

  private static boolean isName(@Nullable String name) {
    return name != null && name.matches("\\p{Graph}{1,255}");
  }
}
