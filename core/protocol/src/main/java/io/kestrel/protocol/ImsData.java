package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the IMS has written about a subscriber, as backups and SIM swaps carry it.
 *
 * @param stnSr the one that replaces the profile's, or {@link Digits#NONE}
 * @param extent what a write of it replaces
 * @param nodes the other nodes that have registered the SIM; none before level 9
 */
public record ImsData(
    @Nullable ImsRegistration registration,
    long stnSr,
    List<RepositoryData> documents,
    List<ShSubscription> subscriptions,
    Extent extent,
    List<NodeRegistration> nodes)
    implements Encodable {
  public static final ImsData NONE = new ImsData(null, Digits.NONE, List.of(), List.of());

  private static final Extent[] EXTENTS = Extent.values();

  // The bits of its first byte.
  private static final int HAS_REGISTRATION = 1;
  private static final int HAS_NODES = 2;
  private static final int HAS_TOLD = 4;

  /** Only a restore or a swap replaces all. An operator writes each document as a PUR does. */
  public enum Extent {
    ALL,
    ITS_DOCUMENTS,
    ITS_DOCUMENTS_AND_STN_SR
  }

  public ImsData(
      @Nullable ImsRegistration registration,
      long stnSr,
      List<RepositoryData> documents,
      List<ShSubscription> subscriptions) {
    this(registration, stnSr, documents, subscriptions, Extent.ALL);
  }

  public ImsData(
      @Nullable ImsRegistration registration,
      long stnSr,
      List<RepositoryData> documents,
      List<ShSubscription> subscriptions,
      Extent extent) {
    this(registration, stnSr, documents, subscriptions, extent, List.of());
  }

  /** Whether a profile could hold this number as its STN-SR, as it must for the MME. */
  public static boolean isStnSr(long number) {
    String digits = Digits.unpack(number);
    return number == Digits.NONE || digits.equals(Attribute.STN_SR.syntax.canonical(digits));
  }

  public boolean isEmpty() {
    return equals(NONE);
  }

  /** The part that belongs to the number, and not to the SIM. */
  public ImsData ofNumber() {
    return new ImsData(null, stnSr, documents, subscriptions);
  }

  /** With each subscription in the name of this number. Without one, there are none. */
  public ImsData forNumber(long msisdn) {
    List<ShSubscription> own =
        msisdn == Digits.NONE
            ? List.of()
            : subscriptions.stream().map(each -> each.forNumber(msisdn)).toList();
    return new ImsData(registration, stnSr, documents, own, extent, nodes);
  }

  public ImsData withRegistration(@Nullable ImsRegistration other) {
    return new ImsData(other, stnSr, documents, subscriptions, extent, nodes);
  }

  public ImsData withNodes(List<NodeRegistration> others) {
    return new ImsData(registration, stnSr, documents, subscriptions, extent, others);
  }

  /** For a backup that may be days old. */
  public ImsData withDoubtedNodes() {
    return withNodes(nodes.stream().map(node -> node.withDoubt(true)).toList());
  }

  /** For the cluster that was backed up, which knows better where the phone is. */
  public ImsData withoutNodes() {
    return withRegistration(null).withNodes(List.of());
  }

  public ImsData withDocuments(List<RepositoryData> others) {
    return new ImsData(registration, stnSr, others, subscriptions, extent, nodes);
  }

  /** A backup holds each remembered deletion as an empty document. */
  public ImsData withoutDeletions() {
    return withDocuments(documents.stream().filter(each -> !each.isEmpty()).toList());
  }

  /** For a cluster with a catalogue of its own. */
  public ImsData withoutTold() {
    return registration == null ? this : withRegistration(registration.with(null));
  }

  boolean hasTold() {
    return registration != null && registration.told() != null;
  }

  public ImsData replacingAll() {
    return new ImsData(registration, stnSr, documents, subscriptions, Extent.ALL, nodes);
  }

  public static ImsData decode(Decoder in) {
    int has = in.getByte();
    return new ImsData(
        (has & HAS_REGISTRATION) != 0 ? ImsRegistration.decode(in, (has & HAS_TOLD) != 0) : null,
        in.getLong(),
        in.getAll(RepositoryData::decode),
        in.getAll(ShSubscription::decode),
        in.getEnum(EXTENTS),
        (has & HAS_NODES) != 0 ? in.getAll(NodeRegistration::decode) : List.of());
  }

  @Override
  public void encode(Encoder out) {
    out.putByte(
        (registration == null ? 0 : HAS_REGISTRATION)
            | (nodes.isEmpty() ? 0 : HAS_NODES)
            | (hasTold() ? HAS_TOLD : 0));
    if (registration != null) {
      out.put(registration);
    }
    out.putLong(stnSr).putAll(documents, out::put).putAll(subscriptions, out::put).putEnum(extent);
    if (!nodes.isEmpty()) {
      out.putAll(nodes, out::put);
    }
  }
}
