package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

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
    @Nullable ImsRegistration ims)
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
        null);
  }

  public SubscriberState with(@Nullable ImsRegistration registration) {
    return new SubscriberState(
        subscriber,
        version,
        servingNode,
        registeredIndex,
        purged,
        nextSeq,
        noticesOwed,
        waitingCentres,
        activity,
        registration);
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
        in.getAdded(
                IMS,
                field -> Optional.of(ImsRegistration.decode(field)),
                Optional.<ImsRegistration>empty())
            .orElse(null));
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
    if (ims != null) {
      out.putAdded(IMS, Encoder.bytesOf(ims));
    }
  }
}
