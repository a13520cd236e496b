package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;

/** An APN-Configuration (TS 29.272 7.3.35). */
public record Apn(
    int contextId,
    String name,
    int pdnType,
    int qci,
    int priorityLevel,
    boolean mayPreempt,
    boolean preemptable,
    long uplinkBitsPerSecond,
    long downlinkBitsPerSecond)
    implements Encodable {
  private static final int IPV4 = 0;
  private static final int IPV6 = 1;

  /** Whether the PDN-Type allows an address of this family. */
  public boolean carries(StaticAddress address) {
    return pdnType != (address.isIpv6() ? IPV4 : IPV6);
  }

  public static Apn decode(Decoder in) {
    return new Apn(
        in.getInt(),
        in.getString(),
        in.getByte(),
        in.getByte(),
        in.getByte(),
        in.getBoolean(),
        in.getBoolean(),
        in.getLong(),
        in.getLong());
  }

  @Override
  public void encode(Encoder out) {
    out.putInt(contextId)
        .putString(name)
        .putByte(pdnType)
        .putByte(qci)
        .putByte(priorityLevel)
        .putBoolean(mayPreempt)
        .putBoolean(preemptable)
        .putLong(uplinkBitsPerSecond)
        .putLong(downlinkBitsPerSecond);
  }
}
