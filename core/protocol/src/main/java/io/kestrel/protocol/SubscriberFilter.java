package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import java.util.List;

/**
 * What a search demands of a subscriber. A part that is empty or 0 demands nothing.
 *
 * @param barred one or none
 * @param status one or none
 * @param mmeKey the host key of the registered MME
 * @param imsis those that the caller may see
 */
public record SubscriberFilter(
    String profile,
    List<Boolean> barred,
    List<SimStatus> status,
    long mmeKey,
    long imsiPrefix,
    long numberPrefix,
    long iccid,
    List<ImsiRange> imsis)
    implements Encodable {
  public static final SubscriberFilter ALL = ofIccid(Iccid.NONE, List.of());

  public static SubscriberFilter ofIccid(long iccid, List<ImsiRange> imsis) {
    return new SubscriberFilter(
        "", List.of(), List.of(), 0, Digits.NONE, Digits.NONE, iccid, imsis);
  }

  static SubscriberFilter decode(Decoder in) {
    return new SubscriberFilter(
        in.getString(),
        in.getAll(Decoder::getBoolean),
        in.getAll(each -> each.getEnum(SimStatus.values())),
        in.getLong(),
        in.getLong(),
        in.getLong(),
        in.getLong(),
        in.getAll(ImsiRange::decode));
  }

  @Override
  public void encode(Encoder out) {
    out.putString(profile)
        .putAll(barred, out::putBoolean)
        .putAll(status, out::putEnum)
        .putLong(mmeKey)
        .putLong(imsiPrefix)
        .putLong(numberPrefix)
        .putLong(iccid)
        .putAll(imsis, out::put);
  }
}
