package io.kestrel.diameter.peer;

import io.kestrel.diameter.Application;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.Result;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What a peer said in its CER or CEA.
 *
 * @param applications those of ours that it speaks
 * @param offered the ids of all that it named
 * @param relay whether it offered the relay application, which matches all (RFC 6733 2.4)
 * @param product its Product-Name, or empty
 */
public record RemoteNode(
    String host,
    String realm,
    List<Application> applications,
    Set<Integer> offered,
    boolean relay,
    String product) {
  private static final int RELAY = 0xffffffff;
  private static final int NO_INBAND_SECURITY = 0;
  private static final int TLS = 1;

  public boolean offers(int applicationId) {
    return relay || offered.contains(applicationId);
  }

  static RemoteNode read(Message message, LocalNode local, boolean overTls) {
    String host = message.avps().require(Avp.ORIGIN_HOST).identity();
    String realm = message.avps().require(Avp.ORIGIN_REALM).identity();
    Set<Integer> offered = new HashSet<>();
    Set<Integer> security = new HashSet<>();
    String product = "";
    for (AvpReader avps = message.avps(); avps.next(); ) {
      switch (avps.avp()) {
        case AUTH_APPLICATION_ID, ACCT_APPLICATION_ID -> offered.add(avps.int32());
        case VENDOR_SPECIFIC_APPLICATION_ID -> {
          for (AvpReader members = avps.group(); members.next(); ) {
            if (members.avp() == Avp.AUTH_APPLICATION_ID
                || members.avp() == Avp.ACCT_APPLICATION_ID) {
              offered.add(members.int32());
            }
          }
        }
        case PRODUCT_NAME -> product = new String(avps.octets(), StandardCharsets.UTF_8);
        case INBAND_SECURITY_ID -> security.add(avps.int32());
        default -> avps.ignore();
      }
    }
    // TLS starts with the connection (RFC 6733 13.1); the older upgrade after the CEA is not done.
    if (!security.isEmpty()
        && !security.contains(NO_INBAND_SECURITY)
        && !(overTls && security.contains(TLS))) {
      throw new DiameterException(Result.NO_COMMON_SECURITY);
    }
    return new RemoteNode(host, realm, List.of(), offered, offered.contains(RELAY), product)
        .facing(local);
  }

  /** The same, with the applications that it has in common with this node too. */
  RemoteNode facing(LocalNode local) {
    List<Application> common =
        Stream.concat(
                applications.stream(),
                local.applications().stream().filter(ours -> offers(ours.id())))
            .distinct()
            .toList();
    return new RemoteNode(host, realm, common, offered, relay, product);
  }
}
