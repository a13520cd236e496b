package io.kestrel.admin.provision;

import com.fasterxml.jackson.annotation.JsonAnyGetter;
import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.api.ImsDataSpec;
import io.kestrel.api.JsonAttributes;
import io.kestrel.api.SubscriberView;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Subscriber;
import java.util.HexFormat;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What the audit log keeps of a write: all but the keys. */
record Change(
    String imsi,
    String msisdn,
    String amf,
    String profile,
    boolean barred,
    Map<String, String> staticAddresses,
    @JsonAnyGetter Map<String, JsonNode> attributes,
    @Nullable ImsDataSpec ims,
    boolean newKeys,
    long seq) {

  static Change to(Subscriber subscriber) {
    return new Change(
        Digits.unpack(subscriber.imsi()),
        Digits.unpack(subscriber.msisdn()),
        HexFormat.of().toHexDigits((short) subscriber.amf()),
        subscriber.profile(),
        subscriber.barred(),
        SubscriberView.addressesOf(subscriber),
        JsonAttributes.of(subscriber.attributes()),
        subscriber.imsData() == null ? null : ImsDataSpec.of(subscriber.imsData()),
        subscriber.keys().length > 0,
        subscriber.seq());
  }
}
