package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The PDN gateway that a node has chosen for an APN (TS 29.272 7.3.45).
 *
 * @param apn empty if the APN is named by {@code contextId}. From level 10, a gateway with neither
 *     is that of emergency sessions.
 * @param addresses as literals
 * @param network its Visited-Network-Identifier, or empty
 */
public record PdnGateway(
    String apn, int contextId, List<String> addresses, @Nullable Host host, String network)
    implements Encodable {
  public static final int MAX_ADDRESSES = 2;
  public static final int MAX_NAME = 255;

  /** Whether it only withdraws the APN's gateway. */
  public boolean isEmpty() {
    return addresses.isEmpty() && host == null;
  }

  public boolean isForEmergency() {
    return apn.isEmpty() && contextId == 0;
  }

  public PdnGateway forApn(String name) {
    return new PdnGateway(name, 0, addresses, host, network);
  }

  boolean isSound() {
    return addresses.size() <= MAX_ADDRESSES
        && addresses.stream().allMatch(StaticAddress::isLiteral)
        && apn.length() <= MAX_NAME
        && network.length() <= MAX_NAME;
  }

  public static PdnGateway decode(Decoder in) {
    return new PdnGateway(
        in.getString(),
        in.getInt(),
        in.getAll(Decoder::getString),
        in.getBoolean() ? Host.decode(in) : null,
        in.getString());
  }

  @Override
  public void encode(Encoder out) {
    out.putString(apn)
        .putInt(contextId)
        .putAll(addresses, out::putString)
        .putOptional(host)
        .putString(network);
  }
}
