package io.kestrel.agent.border;

import io.kestrel.agent.messages.Plmn;
import io.kestrel.agent.settings.AgentSettings;

/** A Visited-PLMN-Id, and what our settings say of it. Their names take long to read. */
public record VisitedNetwork(
    int plmn, AgentSettings settings, long digits, boolean ours, boolean listed) {
  public static VisitedNetwork of(int plmn, AgentSettings settings) {
    return new VisitedNetwork(
        plmn,
        settings,
        Plmn.digits(plmn),
        HomeNetworks.include(Plmn.network(plmn), settings),
        Plmn.isAmong(plmn, settings.homePlmns()));
  }

  /**
   * Whether the phone is outside its IMSI's network and homePlmns. An IMSI does not show the length
   * of its MNC, so a network that begins it is its own only if our settings name no other.
   */
  public boolean isAbroadFor(long imsi) {
    boolean own = Plmn.begins(digits, imsi) && (ours || !HomeNetworks.haveImsi(imsi, settings));
    return !own && !listed;
  }
}
