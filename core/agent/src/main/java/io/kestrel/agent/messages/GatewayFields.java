package io.kestrel.agent.messages;

import io.kestrel.codec.Level;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.PdnGateway;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The AVPs of a NOR or a SAR that name an APN's PDN gateway (TS 29.272 7.3.45). */
public final class GatewayFields {
  private static final int MAX_APN_BYTES = 100; // TS 23.003 9.1
  private static final int FAMILY_BYTES = 2;
  private static final int IPV4_BYTES = 4;
  private static final int IPV6_BYTES = 16;

  private static final int EMERGENCY = 1;

  public String apn = "";
  public int contextId;
  private final List<String> addresses = new ArrayList<>();
  private @Nullable Host host;
  private String network = "";
  private boolean forEmergency;

  public void clear() {
    apn = "";
    contextId = 0;
    addresses.clear();
    host = null;
    network = "";
    forEmergency = false;
  }

  public void readEmergencyServices(AvpReader avp) {
    forEmergency = (avp.int32() & EMERGENCY) != 0;
  }

  /** Such a gateway is no APN's, whichever the request names (TS 29.272 5.2.5.1.3). */
  public boolean isForEmergency() {
    return forEmergency;
  }

  public void readApn(AvpReader avp) {
    apn = text(avp, MAX_APN_BYTES);
  }

  public void readNetwork(AvpReader avp) {
    network = text(avp, PdnGateway.MAX_NAME);
  }

  public void readAgentInfo(AvpReader group) {
    for (AvpReader members = group.group(); members.next(); ) {
      switch (members.avp()) {
        case MIP_HOME_AGENT_ADDRESS -> {
          if (addresses.size() == PdnGateway.MAX_ADDRESSES) {
            throw members.failure(Result.AVP_OCCURS_TOO_MANY_TIMES);
          }
          addresses.add(address(members));
        }
        case MIP_HOME_AGENT_HOST -> {
          String realm = members.group().require(Avp.DESTINATION_REALM).identity();
          host = new Host(members.group().require(Avp.DESTINATION_HOST).identity(), realm);
        }
        default -> members.ignore();
      }
    }
  }

  public boolean namesApn() {
    return !apn.isEmpty() || contextId != 0;
  }

  /** Whether it says whose gateway it is, in a way that nodes of this level can store. */
  public boolean canBeStoredAt(Level level) {
    return forEmergency ? level.atLeast(Level.V10) : namesApn() && level.atLeast(Level.V9);
  }

  public PdnGateway gateway() {
    var named = new PdnGateway(apn, contextId, List.copyOf(addresses), host, network);
    return forEmergency ? named.forApn("") : named;
  }

  private static String address(AvpReader avp) {
    byte[] data = avp.octets();
    int length = data.length - FAMILY_BYTES;
    if ((length != IPV4_BYTES && length != IPV6_BYTES)
        || data[0] != 0
        || data[1] != (length == IPV4_BYTES ? 1 : 2)) {
      throw avp.failure(Result.INVALID_AVP_VALUE);
    }
    try {
      return InetAddress.getByAddress(Arrays.copyOfRange(data, FAMILY_BYTES, data.length))
          .getHostAddress();
    } catch (UnknownHostException impossible) {
      throw new AssertionError(impossible);
    }
  }

  private static String text(AvpReader avp, int maxBytes) {
    if (avp.dataLength() > maxBytes) {
      throw avp.failure(Result.INVALID_AVP_VALUE);
    }
    return avp.text();
  }
}
