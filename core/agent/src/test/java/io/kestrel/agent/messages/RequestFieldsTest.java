package io.kestrel.agent.messages;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Envelope;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RequestFieldsTest implements RequestFields.Body {
  private static final List<Avp> NAMES =
      List.of(Avp.ORIGIN_HOST, Avp.ORIGIN_REALM, Avp.DESTINATION_HOST, Avp.DESTINATION_REALM);
  private static final List<String> ODD_TEXTS = List.of("other", "", "a b", "x".repeat(255));

  private final SplittableRandom random = new SplittableRandom(1);
  private int sound;

  @Test
  void earlierRequestsChangeNothingInHowOneIsRead() {
    var reused = new RequestFields();
    for (int i = 0; i < 20_000; i++) {
      var request = new Message().wrap(nearlyUsualRequest(), 0);
      assertThat(outcome(reused, request))
          .as("request %d", i)
          .isEqualTo(outcome(new RequestFields(), request));
    }
    assertThat(sound).isBetween(10_000, 30_000);
  }

  @Override
  public void open(Command command) {}

  @Override
  public void read(AvpReader avps) {
    avps.ignore();
  }

  private byte[] nearlyUsualRequest() {
    var out = new MessageWriter().beginRequest(Command.AUTHENTICATION_INFORMATION, 1, 1);
    out.putText(Avp.SESSION_ID, "s".repeat(random.nextInt(1, 9))).putNoStateMaintained();
    for (Avp name : NAMES) {
      for (int copies = rarely() ? 2 * random.nextInt(2) : 1; copies > 0; copies--) {
        out.putText(name, rarely() ? ODD_TEXTS.get(random.nextInt(ODD_TEXTS.size())) : "usual");
      }
      if (rarely()) {
        out.putText(Avp.ROUTE_RECORD, "relay");
      }
    }
    if (random.nextBoolean()) {
      out.putText(Avp.USER_NAME, "00101" + random.nextInt(1000));
    }
    byte[] bytes = out.end().toBytes();
    if (rarely()) {
      bytes[random.nextInt(Message.HEADER_BYTES, bytes.length)]++;
    }
    return bytes;
  }

  private boolean rarely() {
    return random.nextInt(12) == 0;
  }

  private List<Object> outcome(RequestFields fields, Message request) {
    try {
      fields.read(request, new Envelope().open(request), this);
      fields.requireValid();
    } catch (DiameterException fault) {
      var failed = new MessageWriter();
      fault.putDetails(failed);
      return List.of(fault.result(), Arrays.toString(failed.toBytes()));
    }
    sound++;
    return List.of(
        fields.originHost(),
        fields.originRealm(),
        fields.destinationHost(),
        fields.destinationRealm(),
        fields.imsi(),
        List.copyOf(fields.routeRecords()),
        Arrays.stream(Avp.values()).filter(fields::has).toList());
  }
}
