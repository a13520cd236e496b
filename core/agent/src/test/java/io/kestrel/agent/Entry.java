package io.kestrel.agent;

import io.kestrel.agent.settings.AddressRange;
import io.kestrel.agent.settings.PeerRule;
import io.kestrel.agent.settings.Role;
import io.kestrel.agent.settings.Screening;
import java.util.List;
import java.util.Set;

/** Builds an entry of the allow list. */
final class Entry {
  private final String host;
  private final Set<Role> roles;
  private int busyCode = PeerRule.NO_CODE;
  private int fateUnknownCode = PeerRule.NO_CODE;
  private boolean requireTls;
  private boolean strictWatchdog;
  private int perSecond;
  private List<String> plmns = List.of();
  private boolean disconnectWhenCutOff;
  private boolean oneIdCounter;
  private List<AddressRange> addresses = List.of();
  private List<Integer> applications = List.of();
  private Screening screening;

  Entry(String host, Role... roles) {
    this.host = host;
    this.roles = Set.of(roles);
  }

  Entry fateUnknownCode(int value) {
    fateUnknownCode = value;
    return this;
  }

  Entry busyCode(int value) {
    busyCode = value;
    return this;
  }

  Entry requireTls(boolean value) {
    requireTls = value;
    return this;
  }

  Entry strictWatchdog(boolean value) {
    strictWatchdog = value;
    return this;
  }

  Entry perSecond(int value) {
    perSecond = value;
    return this;
  }

  Entry plmns(List<String> value) {
    plmns = value;
    return this;
  }

  Entry disconnectWhenCutOff(boolean value) {
    disconnectWhenCutOff = value;
    return this;
  }

  Entry oneIdCounter(boolean value) {
    oneIdCounter = value;
    return this;
  }

  Entry addresses(List<AddressRange> value) {
    addresses = value;
    return this;
  }

  Entry applications(List<Integer> value) {
    applications = value;
    return this;
  }

  Entry screening(Screening value) {
    screening = value;
    return this;
  }

  PeerRule rule() {
    return new PeerRule(
        host,
        roles,
        busyCode,
        fateUnknownCode,
        requireTls,
        strictWatchdog,
        perSecond,
        plmns,
        disconnectWhenCutOff,
        oneIdCounter,
        addresses,
        applications,
        screening);
  }
}
