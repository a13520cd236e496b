package io.kestrel.api;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.protocol.Activity;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.ImsRegistration;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.SubscriberState;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * A subscriber as the API shows it. It has no field that could hold a key.
 *
 * @param sqn an SQN that no site has passed
 */
public record SubscriberView(
    String imsi,
    @Nullable String msisdn,
    String amf,
    long sqn,
    String profile,
    boolean barred,
    Map<String, String> staticAddresses,
    @OtherFields Map<String, JsonNode> attributes,
    int version,
    State state) {

  /**
   * What the network has done, as one site knows it.
   *
   * @param nextSeq the upper 43 bits of the next SQN that this site would issue
   * @param noticesOwed the peers that are owed a CLR, IDR, ALR, RTR, PPR or PNR
   * @param checksum of {@code ims} and of the other fields, which shows an edit of either when the
   *     answer is sent back
   */
  public record State(
      @Nullable String mme,
      boolean registeredForSms,
      boolean purged,
      long nextSeq,
      List<String> noticesOwed,
      List<String> waitingCentres,
      @Nullable String imeisv,
      @Nullable String visitedPlmn,
      @Nullable String rat,
      @Nullable String registeredAt,
      @Nullable LastRefusal lastRefusal,
      @Nullable String scscf,
      @Nullable String imsState,
      @Nullable ImsDataSpec ims,
      @Nullable String checksum) {
    /** A writer that gives {@code ims} itself may have moved that part there. */
    boolean isAsShown(boolean exceptIms) {
      return checksum == null
          || (checksum.startsWith(sumOf(with(null, null)))
              && (exceptIms || checksum.endsWith(sumOf(ims))));
    }

    private State withChecksum() {
      return with(ims, sumOf(with(null, null)) + sumOf(ims));
    }

    private State with(@Nullable ImsDataSpec otherIms, @Nullable String sum) {
      return new State(
          mme,
          registeredForSms,
          purged,
          nextSeq,
          noticesOwed,
          waitingCentres,
          imeisv,
          visitedPlmn,
          rat,
          registeredAt,
          lastRefusal,
          scscf,
          imsState,
          otherIms,
          sum);
    }

    private static String sumOf(@Nullable Object part) {
      var sum = new CRC32();
      if (part != null) {
        sum.update(Json.bytes(part));
      }
      return HexFormat.of().toHexDigits((int) sum.getValue());
    }
  }

  public SubscriberView withChecksum() {
    return new SubscriberView(
        imsi,
        msisdn,
        amf,
        sqn,
        profile,
        barred,
        staticAddresses,
        attributes,
        version,
        state.withChecksum());
  }

  public static Map<String, String> addressesOf(Subscriber subscriber) {
    Map<String, String> addresses = new TreeMap<>();
    subscriber
        .staticAddresses()
        .forEach(each -> addresses.merge(each.apn(), each.address(), (a, b) -> a + "," + b));
    return addresses;
  }

  public static SubscriberView of(SubscriberState state, long boundSeq) {
    Subscriber subscriber = state.subscriber();
    ServingNode mme = state.servingNode().isEmpty() ? null : state.servingNode().getFirst();
    Activity seen = state.activity();
    ImsRegistration ims = state.ims().registration();
    return new SubscriberView(
        Digits.unpack(subscriber.imsi()),
        subscriber.msisdn() == Digits.NONE ? null : Digits.unpack(subscriber.msisdn()),
        HexFormat.of().toHexDigits((short) subscriber.amf()),
        Fields.sqnOf(boundSeq),
        subscriber.profile(),
        subscriber.barred(),
        addressesOf(subscriber),
        JsonAttributes.of(subscriber.unreserved().attributes()),
        state.version(),
        new State(
            mme == null ? null : mme.host().name(),
            mme != null && mme.smsNumber() != Digits.NONE,
            state.purged(),
            state.nextSeq(),
            state.noticesOwed().stream().map(Host::name).toList(),
            state.waitingCentres().stream().map(centre -> centre.host().name()).toList(),
            seen.device() == Digits.NONE ? null : Digits.unpack(seen.device()),
            Visits.plmn(seen.visit()),
            Visits.rat(seen.visit()),
            Visits.time(seen.visit()),
            seen.denial().isEmpty() ? null : LastRefusal.of(seen.denial().getFirst()),
            ims == null ? null : ims.scscf().name(),
            ims == null ? null : ims.state().name().toLowerCase(Locale.ROOT),
            state.ims().isEmpty() ? null : ImsDataSpec.of(state.ims()),
            null));
  }
}
