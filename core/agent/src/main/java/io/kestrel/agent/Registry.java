package io.kestrel.agent;

import io.kestrel.agent.app.Applications;
import io.kestrel.agent.app.PeerRequests;
import io.kestrel.agent.app.ims.cx.Cx;
import io.kestrel.agent.app.ims.sh.Sh;
import io.kestrel.agent.app.s6a.S6a;
import io.kestrel.agent.app.s6c.S6c;
import io.kestrel.agent.app.slh.Slh;
import io.kestrel.agent.app.swx.Swx;
import java.util.List;
import java.util.function.Supplier;

/** The only class that names an application's package. */
final class Registry {
  private Registry() {}

  /** In the order in which our CER and CEA offer them. */
  static Applications applications(Supplier<PeerRequests> peers) {
    return new Applications(
        List.of(new S6a(), new S6c(), new Cx(peers), new Sh(peers), new Slh(), new Swx()));
  }
}
