package io.kestrel.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.protocol.ImsService;
import io.kestrel.protocol.Item;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ImsServiceSpecTest {
  private static final String SERVER =
      "<ApplicationServer><ServerName>sip:as</ServerName></ApplicationServer>";

  @Test
  void whatIsShownCanBeStoredAgain() {
    Item service = read(criterion("<Priority>1</Priority>" + SERVER));

    assertThat(ItemSpec.of(service).toItem("volte", null)).isEqualTo(service);
    assertThat(Item.decode(new Decoder(Encoder.bytesOf(service)))).isEqualTo(service);
  }

  @Test
  void onlyCriteriaForTheRegisteredLeaveOthersUnserved() {
    String head = "<Priority>1</Priority>" + SERVER;

    assertThat(read(criterion(head)).servesUnregistered()).isTrue();
    assertThat(
            read(criterion(head + "<ProfilePartIndicator>0</ProfilePartIndicator>"))
                .servesUnregistered())
        .isFalse();
  }

  @Test
  void xmlThatAnScscfWouldRefuseIsNamed() {
    String good = criterion("<Priority>1</Priority>" + SERVER);

    assertThatThrownBy(() -> read(good, criterion(SERVER)))
        .hasMessageContainingAll("filterCriteria.1", "Priority");
    assertThatThrownBy(() -> read(good, good)).hasMessageContaining("the same Priority");
    assertThatThrownBy(() -> read(good + "</ServiceProfile>"))
        .hasMessageContaining("the XML is wrong");
    assertThatThrownBy(() -> read("<!DOCTYPE a [<!ENTITY e 'x'>]>" + good))
        .hasMessageContaining("must begin with");
    assertThatThrownBy(() -> read(criterion(" ".repeat(48_000))))
        .hasMessageContaining("at most 48000 bytes");
  }

  private static String criterion(String content) {
    return "<InitialFilterCriteria>" + content + "</InitialFilterCriteria>";
  }

  private static ImsService read(String... criteria) {
    byte[] json = Json.bytes(Map.of("domain", "IMS.example", "filterCriteria", criteria));
    return Json.parse(json, ImsServiceSpec.class).toItem("volte", null);
  }
}
