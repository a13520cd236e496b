package io.kestrel.state.eps;

import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Radios;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.TariffFeatures;
import io.kestrel.state.tariff.Tariff;
import org.jspecify.annotations.Nullable;

/**
 * Which vectors another network may have. Whoever holds one can pose as a network to the phone, so
 * it gets none that no ULR of its own could follow.
 */
public final class VisitorsVectors {
  // Sets of kinds.
  public static final int NONE = 0;
  private static final int EUTRAN = 1;
  private static final int UTRAN = 2;
  private static final int FIVE_G = 8;

  /** No kind either, since the subscriber may not roam there at all. */
  private static final int NO_ROAMING = 4;

  private final EpsPart state;

  VisitorsVectors(EpsPart state) {
    this.state = state;
  }

  /** So many of the vectors for E-UTRAN or 5G that were asked for are of these kinds. */
  public static int eutran(int kinds, int asked, long hostKey) {
    return (kinds & (hostKey == Request.Authenticate.FIVE_G_HOST ? FIVE_G : EUTRAN)) == 0
        ? 0
        : asked;
  }

  public static int utran(int kinds, int asked) {
    return (kinds & UTRAN) == 0 ? 0 : asked;
  }

  /** Null if the AIR may have some of its vectors. */
  public @Nullable Refusal refusal(int row, Request.Authenticate air) {
    if (kinds(row, air.abroad(), air.sendersNetwork(), air.hostKey()) == NO_ROAMING) {
      return Refusal.ROAMING_NOT_ALLOWED;
    }
    Request.Authenticate allowed = allowed(row, air);
    return allowed.eutranVectors() + allowed.utranVectors() == 0 ? Refusal.RAT_NOT_ALLOWED : null;
  }

  /** The AIR without the kinds of vector that it may not have. */
  public Request.Authenticate allowed(int row, Request.Authenticate air) {
    int kinds = kinds(row, air.abroad(), air.sendersNetwork(), air.hostKey());
    return air.withCounts(
        eutran(kinds, air.eutranVectors(), air.hostKey()), utran(kinds, air.utranVectors()));
  }

  /** The kinds of vector whose radios are not all denied in either of an AIR's networks. */
  public int kinds(int row, int abroad, int sendersNetwork, long hostKey) {
    if (abroad == ServingNode.NO_PLMN) {
      return EUTRAN | UTRAN | FIVE_G;
    }
    return hostKey == Request.Authenticate.FIVE_G_HOST
        ? kindsByName(row, abroad, sendersNetwork)
        : kindsIn(row, abroad, sendersNetwork);
  }

  /**
   * Of the two readings of a network's name, the one counts that the agreement lists. If it lists
   * both, either may have the vector, and the registration tells them apart.
   */
  private int kindsByName(int row, int plain, int padded) {
    Tariff tariff = state.planTariff(row);
    if (!state.items.hasPartner(tariff, padded)) {
      return kindsIn(row, plain, plain);
    }
    int kinds = kindsIn(row, padded, padded);
    return (kinds & FIVE_G) == 0 && state.items.hasPartner(tariff, plain)
        ? kindsIn(row, plain, plain)
        : kinds;
  }

  private int kindsIn(int row, int abroad, int sendersNetwork) {
    Profile there = profileIn(row, abroad);
    Profile senders = sendersNetwork == abroad ? there : profileIn(row, sendersNetwork);
    if (!there.roaming() || !senders.roaming()) {
      return NO_ROAMING;
    }
    int denied = there.accessRestrictions() | senders.accessRestrictions();
    return (Radios.denyEutran(denied) ? 0 : EUTRAN)
        | (Radios.denyUtranAndGeran(denied) ? 0 : UTRAN)
        | (Radios.denyFiveG(denied) || there.attributes().has(Attribute.DENY_5G) ? 0 : FIVE_G);
  }

  /** An AIR need not announce features, so the lack of one is left to the ULR. */
  private Profile profileIn(int row, int plmn) {
    return state.items.narrow(state.tariffOf(row), TariffFeatures.ALL, plmn, true).profile();
  }
}
