package io.kestrel.interop.sctp;

import static io.kestrel.interop.rig.Program.ERLANG;
import static io.kestrel.interop.rig.Program.FREEDIAMETER;
import static io.kestrel.interop.rig.Program.OPENSSL;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kestrel.interop.rig.Guest;
import io.kestrel.interop.rig.Needs;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Runs the other classes of this package in a guest, since many kernels lack SCTP. */
@Needs({ERLANG, FREEDIAMETER, OPENSSL})
@Timeout(value = 45, unit = TimeUnit.MINUTES)
class SctpTest {
  @BeforeAll
  static void requireGuest() {
    if (!Guest.isBuilt()) {
      System.out.println("Skipped SctpTest, which needs a guest: verify/interop/guest/build");
    }
    assumeTrue(Guest.isBuilt());
  }

  @Test
  void associations() throws Exception {
    Guest.run(AssociationChecks.class);
  }

  @Test
  void peers() throws Exception {
    Guest.run(PeerChecks.class);
  }
}
