package io.kestrel.agent.messages;

import io.kestrel.agent.messages.Names.Name;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.AvpRun;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Envelope;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Digits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The AVPs that requests of every application have, and by which they are routed. The same pass
 * gives all others to a {@link Body}. Each thread reuses one of these, so the names that peers
 * repeat are decoded once.
 */
public final class RequestFields {
  /** Reads the AVPs of one application. */
  public interface Body {
    /** Forgets the last request. */
    void open(Command command);

    /** Reads the User-Name, and returns its IMSI or {@link Digits#NONE}. */
    default long imsiIn(AvpReader userName) {
      return DigitAvps.text(userName);
    }

    /** Reads the AVP at which the reader stands, or has the reader ignore it. */
    void read(AvpReader avps);
  }

  private static final int LOWEST_PRIORITY = 15;

  /** It stands for no number (TS 23.003 3.3). */
  private static final long DUMMY_MSISDN = Digits.pack("000000000000000");

  private final boolean[] seen = new boolean[Avp.values().length];
  private final EnumSet<Avp> faulty = EnumSet.noneOf(Avp.class);
  private final Names names = new Names();
  private Name originHost = Names.NONE;
  private Name originRealm = Names.NONE;
  private Name destinationRealm = Names.NONE;
  private Name destinationHost = Names.NONE;

  /** Sound AVPs, whose names are still in the fields above. */
  private final AvpRun repeated = new AvpRun();

  private boolean metRepeated;
  private final List<String> routeRecords = new ArrayList<>();
  private @Nullable DiameterException fault;

  private long imsi;
  private long msisdn;
  private int priority;

  /**
   * Reads a request. A fault in a single AVP is held back for {@link #requireValid}, since a
   * request that is only relayed is not ours to judge.
   */
  public void read(Message request, Envelope envelope, Body body) {
    Arrays.fill(seen, false);
    if (fault != null) {
      faulty.clear();
    }
    routeRecords.clear();
    metRepeated = false;
    fault = null;
    imsi = Digits.NONE;
    msisdn = Digits.NONE;
    body.open(request.command());
    for (AvpReader avps = request.avps(); avps.next(); ) {
      try {
        readAvp(avps, envelope, body);
      } catch (DiameterException found) {
        fault = fault == null ? found : fault;
        faulty.add(avps.avp());
      }
    }
    msisdn = numberBeside(imsi, msisdn);
    if (fault != null
        && (lacks(Avp.ORIGIN_HOST, originHost)
            || lacks(Avp.ORIGIN_REALM, originRealm)
            || lacks(Avp.DESTINATION_REALM, destinationRealm))) {
      requireValid();
    }
    require(Avp.ORIGIN_HOST);
    require(Avp.ORIGIN_REALM);
    require(Avp.DESTINATION_REALM);
  }

  /** What an MSISDN stands for, in a request with this IMSI or none. */
  public static long numberBeside(long imsi, long msisdn) {
    return msisdn == DUMMY_MSISDN && imsi != Digits.NONE ? Digits.NONE : msisdn;
  }

  /** Throws the first fault that was found. */
  public void requireValid() {
    if (fault != null) {
      throw fault;
    }
  }

  /** The same, but only if one of these AVPs is at fault. */
  public void requireSound(Avp... avps) {
    for (Avp avp : avps) {
      if (faulty.contains(avp)) {
        requireValid();
      }
    }
  }

  public boolean has(Avp avp) {
    return seen[avp.ordinal()];
  }

  public boolean isFaulty(Avp avp) {
    return fault != null && faulty.contains(avp);
  }

  /** Notes an AVP for {@link #has}, and returns whether it is the first of its kind. */
  public boolean note(Avp avp) {
    boolean first = !has(avp);
    seen[avp.ordinal()] = true;
    return first;
  }

  /** Notes the reader's AVP, and throws if the request has had one like it. */
  public AvpReader once(AvpReader avps) {
    if (!note(avps.avp())) {
      throw avps.failure(Result.AVP_OCCURS_TOO_MANY_TIMES);
    }
    return avps;
  }

  public String originHost() {
    return originHost.text;
  }

  public long originKey() {
    return originHost.key;
  }

  public String originRealm() {
    return originRealm.text;
  }

  public String destinationRealm() {
    return destinationRealm.text;
  }

  /** Empty if there is none. */
  public String destinationHost() {
    return has(Avp.DESTINATION_HOST) ? destinationHost.text : "";
  }

  public List<String> routeRecords() {
    return routeRecords;
  }

  public long imsi() {
    return imsi;
  }

  public long msisdn() {
    return msisdn;
  }

  /** For a number that an application has found in an AVP of its own. */
  public void noteNumber(long number) {
    msisdn = number;
  }

  /** The IMSI, or else the MSISDN. */
  public long subscriber() {
    return imsi == Digits.NONE ? msisdn : imsi;
  }

  /** The DRMP (RFC 7944), or the default. */
  public int priorityOr(int defaultPriority) {
    return has(Avp.DRMP) && priority >= 0 && priority <= LOWEST_PRIORITY
        ? priority
        : defaultPriority;
  }

  /** The {@linkplain Plmn#networkIn network} that the Origin-Host names. */
  public int hostNetwork() {
    return originHost.network;
  }

  public int realmNetwork() {
    return originRealm.network;
  }

  /** Checks the AVPs that every request about a subscriber needs, and those given. */
  public void requireForSubscriber(Avp[] required) {
    requireWithSession(required);
    if (subscriber() == Digits.NONE) {
      throw DiameterException.missing(Avp.MSISDN);
    }
  }

  /** The same, where the application names the subscriber in its own way. */
  public void requireWithSession(Avp[] required) {
    requireValid();
    require(Avp.SESSION_ID);
    require(Avp.AUTH_SESSION_STATE);
    for (Avp avp : required) {
      require(avp);
    }
  }

  public void require(Avp avp) {
    if (!has(avp)) {
      throw DiameterException.missing(avp);
    }
  }

  private boolean lacks(Avp avp, Name name) {
    return !has(avp) || name.text.isEmpty();
  }

  private void readAvp(AvpReader avps, Envelope envelope, Body body) {
    switch (avps.avp()) {
      case SESSION_ID -> envelope.keep(once(avps));
      case PROXY_INFO -> envelope.keep(avps);
      case AUTH_SESSION_STATE, ORIGIN_HOST, ORIGIN_REALM, DESTINATION_REALM, DESTINATION_HOST ->
          readRepeated(avps);
      case ROUTE_RECORD -> routeRecords.add(names.read(avps, originHost).text);
      case USER_NAME -> noteImsi(avps, body.imsiIn(once(avps)));
      case MSISDN -> msisdn = DigitAvps.number(once(avps));
      case USER_IDENTIFIER -> readUserIdentifier(once(avps).group());
      case DRMP -> priority = once(avps).int32();
      case OC_SUPPORTED_FEATURES -> {
        note(avps.avp());
        envelope.keep(avps);
      }
      default -> body.read(avps);
    }
  }

  /**
   * A peer sends these alike in every request, and a socket gives many of its requests in a row.
   */
  private void readRepeated(AvpReader avps) {
    boolean first = !metRepeated;
    metRepeated = true;
    if (first && repeated.skipOrRestart(avps)) {
      for (int i = 0; i < repeated.count(); i++) {
        note(repeated.avp(i));
      }
      return;
    }
    switch (avps.avp()) {
      case ORIGIN_HOST -> originHost = name(once(avps), originHost);
      case ORIGIN_REALM -> originRealm = name(once(avps), originRealm);
      case DESTINATION_REALM -> destinationRealm = name(once(avps), destinationRealm);
      case DESTINATION_HOST -> destinationHost = name(once(avps), destinationHost);
      default -> once(avps).requireLength(4);
    }
    if (fault == null) {
      repeated.offer(avps);
    }
  }

  /** With two IMSIs, we might check one while the next hop acts on the other. */
  private void noteImsi(AvpReader userName, long named) {
    if (imsi != Digits.NONE && imsi != named) {
      throw userName.failure(Result.INVALID_AVP_VALUE);
    }
    imsi = named;
  }

  private void readUserIdentifier(AvpReader members) {
    while (members.next()) {
      switch (members.avp()) {
        case USER_NAME -> noteImsi(members, DigitAvps.text(members));
        case MSISDN -> msisdn = DigitAvps.number(members);
        default -> members.ignore();
      }
    }
  }

  private Name name(AvpReader avps, Name last) {
    try {
      return names.read(avps, last);
    } catch (DiameterException invalid) {
      fault = fault == null ? invalid : fault;
      return Names.NONE;
    }
  }
}
