package io.kestrel.state.eps;

import io.kestrel.protocol.Host;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Radios;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.TariffFeatures;
import org.jspecify.annotations.Nullable;

/**
 * Which vectors another network may have. Whoever holds one can pose as a network to the phone, so
 * it gets none that no ULR of its own could follow.
 */
public final class VisitorsVectors {
  private static final Host ANY_MME = new Host("mme", "realm");

  private final EpsPart state;

  VisitorsVectors(EpsPart state) {
    this.state = state;
  }

  /** Null if the AIR may have some of its vectors. */
  public @Nullable Refusal refusal(int row, Request.Authenticate air) {
    if (air.isFromHome()) {
      return null;
    }
    if (!profileIn(row, air.abroad()).roaming()
        || !profileIn(row, air.sendersNetwork()).roaming()) {
      return Refusal.ROAMING_NOT_ALLOWED;
    }
    Request.Authenticate allowed = allowed(row, air);
    return allowed.eutranVectors() + allowed.utranVectors() == 0 ? Refusal.RAT_NOT_ALLOWED : null;
  }

  /** The AIR without the kinds of vector whose radios are all denied there. */
  public Request.Authenticate allowed(int row, Request.Authenticate air) {
    if (air.isFromHome()) {
      return air;
    }
    int denied =
        profileIn(row, air.abroad()).accessRestrictions()
            | profileIn(row, air.sendersNetwork()).accessRestrictions();
    return air.withCounts(
        Radios.denyEutran(denied) ? 0 : air.eutranVectors(),
        Radios.denyUtranAndGeran(denied) ? 0 : air.utranVectors());
  }

  /** An AIR need not announce features, so the lack of one is left to the ULR. */
  private Profile profileIn(int row, int plmn) {
    var mme = new ServingNode(ANY_MME, 0, TariffFeatures.ALL, plmn);
    return state.items.narrow(state.tariffOf(row), mme, true).profile();
  }
}
