package io.kestrel.client;

import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Request;
import java.util.ArrayList;
import java.util.List;

/**
 * The claims that a put has just made. After a loss of changes, another holder's may be missing, or
 * these may be. So a put leaves only while there is no doubt, and within one call's time of having
 * seen them. The {@link Mender} waits until such puts have ended.
 */
record NewClaims(NodeClient client, long imsi, List<Long> keys, long askedNanos) {
  void confirm(Runnable stand, Runnable doubtful) {
    if (keys.isEmpty() || areSound()) {
      stand.run();
      return;
    }
    var again = new NewClaims(client, imsi, keys, client.nowNanos());
    List<Boolean> held = new ArrayList<>();
    for (long key : keys) {
      client.call(
          new Request.FindNumber(key, true),
          client.nowNanos(),
          answer -> {
            held.add(answer instanceof Answer.Claim claim && claim.imsi() == imsi);
            if (held.size() == keys.size()) {
              (!held.contains(false) && again.areSound() ? stand : doubtful).run();
            }
          });
    }
  }

  private boolean areSound() {
    return !client.doubtsNumbers()
        && client.nowNanos() - askedNanos <= client.timings().callNanos();
  }
}
