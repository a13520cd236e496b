package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import java.util.List;

/**
 * The fields of a subscriber that a write does not name. Each replica keeps its own, so that a copy
 * which was damaged where the write read it does not spread.
 */
public record KeptFields(
    boolean msisdn,
    boolean amf,
    boolean profile,
    boolean barred,
    boolean staticAddresses,
    List<Attribute> attributes)
    implements Encodable {
  public static final KeptFields NONE =
      new KeptFields(false, false, false, false, false, List.of());
  public static final KeptFields ALL =
      new KeptFields(true, true, true, true, true, Attribute.Scope.SUBSCRIBER.attributes());

  /** Those of them that a write leaves as it has read them. One field can imply another. */
  public KeptFields alikeIn(Subscriber wanted, Subscriber read) {
    return new KeptFields(
        msisdn && wanted.msisdn() == read.msisdn(),
        amf && wanted.amf() == read.amf(),
        profile && wanted.profile().equals(read.profile()),
        barred && wanted.barred() == read.barred(),
        staticAddresses && wanted.staticAddresses().equals(read.staticAddresses()),
        attributes.stream()
            .filter(one -> wanted.attributes().text(one).equals(read.attributes().text(one)))
            .toList());
  }

  /** The wanted record, with these fields as they are stored. */
  public Subscriber merge(Subscriber wanted, Subscriber stored) {
    Attributes merged = wanted.attributes();
    for (Attribute one : attributes) {
      String own = stored.attributes().text(one);
      merged = own.equals(merged.text(one)) ? merged : merged.with(one, own);
    }
    return new Subscriber(
        wanted.imsi(),
        (msisdn ? stored : wanted).msisdn(),
        wanted.keys(),
        (amf ? stored : wanted).amf(),
        wanted.seq(),
        (profile ? stored : wanted).profile(),
        (barred ? stored : wanted).barred(),
        (staticAddresses ? stored : wanted).staticAddresses(),
        merged,
        wanted.imsData());
  }

  public static KeptFields decode(Decoder in) {
    return new KeptFields(
        in.getBoolean(),
        in.getBoolean(),
        in.getBoolean(),
        in.getBoolean(),
        in.getBoolean(),
        in.getAll(each -> Attribute.withTag(each.getByte())));
  }

  @Override
  public void encode(Encoder out) {
    out.putBoolean(msisdn).putBoolean(amf).putBoolean(profile).putBoolean(barred);
    out.putBoolean(staticAddresses).putAll(attributes, one -> out.putByte(one.tag));
  }
}
