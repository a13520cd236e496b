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
    long downlinkBitsPerSecond,
    Attributes attributes)
    implements Encodable {
  private static final int IPV4 = 0;
  private static final int IPV6 = 1;

  /** Our own value, beside those of PDN-Type. It came with level 7. */
  public static final int NON_IP = 4;

  public static final String WILDCARD = "*";

  public Apn(
      int contextId,
      String name,
      int pdnType,
      int qci,
      int priorityLevel,
      boolean mayPreempt,
      boolean preemptable,
      long uplink,
      long downlink) {
    this(
        contextId,
        name,
        pdnType,
        qci,
        priorityLevel,
        mayPreempt,
        preemptable,
        uplink,
        downlink,
        Attributes.NONE);
  }

  public Apn withContextId(int id) {
    return with(id, uplinkBitsPerSecond, downlinkBitsPerSecond, attributes);
  }

  public Apn withRates(long uplink, long downlink) {
    return with(contextId, uplink, downlink, attributes);
  }

  public Apn with(Attributes others) {
    return with(contextId, uplinkBitsPerSecond, downlinkBitsPerSecond, others);
  }

  private Apn with(int id, long uplink, long downlink, Attributes others) {
    return new Apn(
        id, name, pdnType, qci, priorityLevel, mayPreempt, preemptable, uplink, downlink, others);
  }

  /** Whether it stands for the APN of this name, or without a name, of this Context-Identifier. */
  boolean isNamedBy(String apnName, int id) {
    return apnName.isEmpty()
        ? contextId == id
        : name.equalsIgnoreCase(apnName) || name.equals(WILDCARD);
  }

  public boolean isNonIp() {
    return pdnType == NON_IP;
  }

  /** Whether the PDN-Type allows an address of this family. */
  public boolean carries(StaticAddress address) {
    return !isNonIp() && pdnType != (address.isIpv6() ? IPV4 : IPV6);
  }

  static Apn decode(Decoder in) {
    return decodePlain(in).with(Attributes.decode(in));
  }

  static Apn decodePlain(Decoder in) {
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
    encodePlain(out);
    out.put(attributes);
  }

  /** The layout of level 6. */
  void encodePlain(Encoder out) {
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
