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
 */
public record ImsData(
    @Nullable ImsRegistration registration,
    long stnSr,
    List<RepositoryData> documents,
    List<ShSubscription> subscriptions)
    implements Encodable {
  public static final ImsData NONE = new ImsData(null, Digits.NONE, List.of(), List.of());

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
    return new ImsData(null, Digits.NONE, documents, subscriptions);
  }

  public static ImsData decode(Decoder in) {
    return new ImsData(
        in.getBoolean() ? ImsRegistration.decode(in) : null,
        in.getLong(),
        in.getAll(RepositoryData::decode),
        in.getAll(ShSubscription::decode));
  }

  @Override
  public void encode(Encoder out) {
    out.putOptional(registration)
        .putLong(stnSr)
        .putAll(documents, out::put)
        .putAll(subscriptions, out::put);
  }
}
