package io.kestrel.state.eps;

import static io.kestrel.codec.Level.V6;

import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.ServingNode;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.notice.Withdrawn;
import io.kestrel.state.table.SubscriberTable;
import io.kestrel.state.table.SubscriberTable.Flag;
import io.kestrel.state.tariff.AgreementChange;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Whether a registered phone is in another network. */
final class Roaming {
  /** TS 23.003 19.2. */
  private static final Pattern REALM =
      Pattern.compile(
          "(?:.*\\.)?mnc(\\d{3})\\.mcc(\\d{3})\\.3gppnetwork\\.org", Pattern.CASE_INSENSITIVE);

  private Roaming() {}

  /**
   * Releases up to 0.6.0 did not store it, so for an earlier ULR the MME's realm counts too. If
   * that names no network, a new ban has the phone attach again, and its ULR tells.
   */
  static boolean isAbroad(EpsPart state, int row, Host mme, Withdrawn change, Applying entry) {
    SubscriberTable table = state.subscribers;
    if (table.has(row, Flag.ROAMING) || !entry.since(V6) || table.hasTraits(row)) {
      return table.has(row, Flag.ROAMING);
    }
    Matcher realm = REALM.matcher(mme.realm());
    return realm.matches() ? isForeign(realm, table.imsi(row)) : change.hasRoaming();
  }

  /**
   * Whether an agreement covers the phone, and its ULR, from before level 7, left no network to
   * judge it by.
   */
  static boolean isInUnknownNetwork(EpsPart state, int row, ServingNode mme) {
    return mme.visitedPlmn() == ServingNode.NO_PLMN && state.planTariff(row).agreement() != null;
  }

  /** Whether the MME's realm names another network than the IMSI's. */
  static boolean isForeign(Host mme, long imsi) {
    Matcher realm = REALM.matcher(mme.realm());
    return realm.matches() && isForeign(realm, imsi);
  }

  static long placeOf(EpsPart state, int row) {
    ServingNode mme =
        state.subscribers.has(row, Flag.ROAMING) ? state.registrations.mme(row) : null;
    return AgreementChange.placeOf(
        mme != null, mme == null ? ServingNode.NO_PLMN : mme.visitedPlmn());
  }

  private static boolean isForeign(Matcher realm, long imsi) {
    String digits = Digits.unpack(imsi);
    String mnc = realm.group(1);
    String mcc = realm.group(2);
    // A realm pads an MNC of two digits with a 0.
    return !digits.startsWith(mcc + mnc)
        && !(mnc.startsWith("0") && digits.startsWith(mcc + mnc.substring(1)));
  }
}
