package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import java.util.List;

/**
 * A subscriber as one replica has it.
 *
 * @param servingNode one or none
 * @param registeredIndex changes with every ULR, also one that leaves the rest as it was
 * @param nextSeq what the answering site's lane would issue next
 * @param ims only a read of the one subscriber has it
 */
public record SubscriberState(
    Subscriber subscriber,
    int version,
    List<ServingNode> servingNode,
    long registeredIndex,
    boolean purged,
    long nextSeq,
    List<Host> noticesOwed,
    List<ServiceCentre> waitingCentres,
    Activity activity,
    ImsData ims)
    implements Encodable {
  private static final int ACTIVITY = 9;
  private static final int IMS = 10;

  public SubscriberState(
      Subscriber subscriber,
      int version,
      List<ServingNode> servingNode,
      long registeredIndex,
      boolean purged,
      long nextSeq,
      List<Host> noticesOwed,
      List<ServiceCentre> waitingCentres,
      Activity activity) {
    this(
        subscriber,
        version,
        servingNode,
        registeredIndex,
        purged,
        nextSeq,
        noticesOwed,
        waitingCentres,
        activity,
        ImsData.NONE);
  }

  public SubscriberState with(ImsData data) {
    return with(subscriber, data);
  }

  public SubscriberState with(Subscriber record) {
    return with(record, ims);
  }

  private SubscriberState with(Subscriber record, ImsData data) {
    return new SubscriberState(
        record,
        version,
        servingNode,
        registeredIndex,
        purged,
        nextSeq,
        noticesOwed,
        waitingCentres,
        activity,
        data);
  }

  public static SubscriberState decode(Decoder in) {
    return new SubscriberState(
        Subscriber.decode(in),
        in.getInt(),
        in.getAll(ServingNode::decode),
        in.getLong(),
        in.getBoolean(),
        in.getLong(),
        in.getAll(Host::decode),
        in.getAll(ServiceCentre::decode),
        in.getAdded(ACTIVITY, Activity::decode, Activity.NONE),
        in.getAdded(IMS, ImsData::decode, ImsData.NONE));
  }

  @Override
  public void encode(Encoder out) {
    out.put(subscriber)
        .putInt(version)
        .putAll(servingNode, out::put)
        .putLong(registeredIndex)
        .putBoolean(purged)
        .putLong(nextSeq)
        .putAll(noticesOwed, out::put)
        .putAll(waitingCentres, out::put);
    if (!activity.equals(Activity.NONE)) {
      out.putAdded(ACTIVITY, Encoder.bytesOf(activity));
    }
    if (!ims.isEmpty()) {
      out.putAdded(IMS, Encoder.bytesOf(ims));
    }
  }
}
