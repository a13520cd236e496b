package io.kestrel.agent.app;

import io.kestrel.diameter.Application;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.NoticeApplication;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The applications that one agent thread serves. */
public final class Applications {
  private final List<DiameterApp> all;
  private final Map<Application, DiameterApp> byId = new EnumMap<>(Application.class);
  private final Map<NoticeApplication, DiameterApp> byNotices =
      new EnumMap<>(NoticeApplication.class);

  public Applications(List<DiameterApp> all) {
    this.all = all;
    all.forEach(app -> byId.put(app.application(), app));
    for (DiameterApp app : all) {
      NoticeApplication notices = app.notices();
      if (notices != null) {
        byNotices.put(notices, app);
      }
    }
  }

  public List<DiameterApp> all() {
    return all;
  }

  public DiameterApp of(Application application) {
    return Objects.requireNonNull(byId.get(application), "we offer only what we serve");
  }

  public DiameterApp senderOf(Notice notice) {
    return Objects.requireNonNull(byNotices.get(notice.application()), "each notice has a sender");
  }
}
