package io.kestrel.agent.app;

import io.kestrel.diameter.Application;
import io.kestrel.protocol.Notice;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The applications that one agent thread serves. */
public final class Applications {
  private final List<DiameterApp> all;
  private final Map<Application, DiameterApp> byId = new EnumMap<>(Application.class);

  public Applications(List<DiameterApp> all) {
    this.all = all;
    all.forEach(app -> byId.put(app.application(), app));
  }

  public List<DiameterApp> all() {
    return all;
  }

  public DiameterApp of(Application application) {
    return Objects.requireNonNull(byId.get(application), "we offer only what we serve");
  }

  public DiameterApp senderOf(Notice notice) {
    for (int i = 0; i < all.size(); i++) {
      if (all.get(i).sends(notice)) {
        return all.get(i);
      }
    }
    throw new IllegalArgumentException("no application sends " + notice.getClass());
  }
}
