package io.kestrel.agent.app.ims;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Digits;
import io.kestrel.protocol.ImsIdentities;
import io.kestrel.protocol.ImsService;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PublicIdentityTest {
  @Test
  void damagedUrisHaveAStableCanonicalFormAndNameOneSubscriberAtMost() {
    var random = new SplittableRandom(1);
    List<String> sound =
        List.of(
            "tel:+999-000(1);npdi",
            "sip:%2B9990001@IMS.example;user=phone",
            "sip:001010000000001@ims.example");
    String alphabet = "0123456789+-.();@:?%sip\n\u0130";
    var own =
        new ImsIdentities(
            Digits.pack("001010000000001"),
            Digits.pack("9990001"),
            new ImsService.Domains("ims.example", "ims.example"));
    int named = 0;
    for (int i = 0; i < 20_000; i++) {
      var uri = new StringBuilder(sound.get(i % sound.size()));
      for (int edits = random.nextInt(4); edits > 0; edits--) {
        int at = random.nextInt(uri.length());
        uri.replace(
            at, at + random.nextInt(2), "" + alphabet.charAt(random.nextInt(alphabet.length())));
      }

      PublicIdentity identity = PublicIdentity.parse(uri.toString());

      assertThat(PublicIdentity.parse(identity.canonical()).msisdn()).isEqualTo(identity.msisdn());
      assertThat(PublicIdentity.parse(identity.canonical()).imsi()).isEqualTo(identity.imsi());
      assertThat(Math.min(identity.imsi(), identity.msisdn())).isEqualTo(Digits.NONE);
      assertThat(PublicIdentity.parse(uri + ";lr").msisdn())
          .as("%s", uri)
          .isEqualTo(identity.msisdn());
      assertThat(PublicIdentity.parse(uri + ";lr").imsi()).as("%s", uri).isEqualTo(identity.imsi());
      assertThat(own.isPublicIdentity(identity.key()))
          .as("%s", uri)
          .isEqualTo(own.publicIdentities().contains(identity.canonical()));
      named += identity.msisdn() == Digits.pack("9990001") ? 1 : 0;
    }
    assertThat(named).isGreaterThan(3000);
  }
}
