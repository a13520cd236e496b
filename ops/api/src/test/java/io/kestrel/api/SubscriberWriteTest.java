package io.kestrel.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Subscriber;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SubscriberWriteTest {
  private static final String K = "465b5ce8b199b49faa5f0a2ee238a6bc";
  private static final String OP = "cdc202d5123e20f62b6d676ac72cb318";
  private static final String OPC = "cd63cb71954a9f4e48a5994e37a02baf";
  private static final long IMSI = Digits.pack("001010000000001");

  private static SubscriberWrite parse(String json) {
    String text = json.replace('\'', '"').replace("$K", K).replace("$OPC", OPC).replace("$OP", OP);
    return Json.parse(text.getBytes(UTF_8), SubscriberWrite.class);
  }

  @Test
  void aKeyInPlaceOfANameIsNotQuoted() {
    assertThat(parse("{'roaming':'$K','extraApns':['$K','corp']}").own().references())
        .map(RowErrors::lacks)
        .noneMatch(error -> error.contains(K))
        .anyMatch(error -> error.contains("corp"));
  }

  @Test
  void norIsOneInPlaceOfATime() {
    String wish =
        "{'host':'a.b','realm':'b','publicIdentity':'tel:+1','data':'scscf-name','expires':'$K'}";
    assertThatThrownBy(() -> parse("{'ims':{'subscriptions':[" + wish + "]}}").toSubscriber(IMSI))
        .hasMessageContaining("expires")
        .hasMessageNotContaining(K);
  }

  @Test
  void opBecomesOpcAndSqnLosesItsInd() {
    Subscriber subscriber = parse("{'k':'$K','op':'$OP','sqn':4660}").toSubscriber(IMSI);
    assertThat(HexFormat.of().formatHex(subscriber.keys())).isEqualTo(K + OPC);
    assertThat(subscriber.seq()).isEqualTo(145);
    assertThat(subscriber.amf()).isEqualTo(0x8000);
  }

  @Test
  void aPatchKeepsWhatItDoesNotName() {
    Subscriber stored =
        parse("{'msisdn':'+4477','profile':'gold','amf':'9001','sqn':640}").toSubscriber(IMSI);
    Subscriber patched = parse("{'barred':true}").over(stored);
    assertThat(patched)
        .usingRecursiveComparison()
        .isEqualTo(
            new Subscriber(
                IMSI, Digits.pack("4477"), new byte[0], 0x9001, 0, "gold", true, List.of()));
    assertThat(parse("{'msisdn':''}").over(stored).msisdn()).isEqualTo(Digits.NONE);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'k':'$K'}                          | k needs op or opc
          {'opc':'$OPC'}                      | needs k
          {'k':'$K','op':'$OP','opc':'$OP'}   | disagree
          {'k':'$K0','opc':'$OPC'}            | 32 hex digits
          {'k':x$K}                           | not valid JSON
          {'$K':1}                            | unknown field ?
          {'msisdn':'$K'}                     | msisdn must be
          {'msisdn':999000000001}             | in msisdn
          {'sqn':'1234'}                      | in sqn
          {'sqn':281474976710656}             | sqn must be from
          {'imsi':'1010000000001'}            | differs
          {'staticAddresses':{'ims':'10.1'}}  | static address
          {'staticAddresses':{'a':'::1%1'}}   | static address
          null                                | JSON object
          """)
  void badInputIsNamedAndNeverQuoted(String json, String message) {
    assertThatThrownBy(() -> parse(json).toSubscriber(IMSI))
        .hasMessageContaining(message)
        .hasMessageNotContaining(K);
  }

  @Test
  void aMistakeOfSyntaxHasItsLine() {
    for (String mistake : List.of("}", "// none\n}", "\"extraApns\": [\"a\",]}", "\"k\": \"")) {
      byte[] json = ("{\n\"barred\": true,\n" + mistake).getBytes(UTF_8);
      for (Class<?> type : List.of(SubscriberWrite.class, ObjectNode.class)) {
        assertThatThrownBy(() -> Json.parse(json, type)).hasMessageContaining("at line 3, column");
      }
    }
  }
}
