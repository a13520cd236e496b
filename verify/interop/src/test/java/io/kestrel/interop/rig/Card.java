package io.kestrel.interop.rig;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.aka.Milenage;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** A phone's card, for which osmo-auc-gen does the arithmetic. */
public final class Card {
  private static final HexFormat HEX = HexFormat.of();

  private final Phone phone;

  public Card(Phone phone) {
    this.phone = phone;
  }

  /** Checks all of an E-UTRAN vector that was made for this network, and returns its SQN. */
  public long verifyEutran(Avps vector, byte[] plmn) throws Exception {
    Map<String, String> expected = verify(vector, "8000");
    assertThat(vector.hex("KASME"))
        .isEqualTo(derive(expected.get("CK") + expected.get("IK"), "10", plmn, vector.hex("AUTN")));
    return Long.parseLong(expected.get("SQN"));
  }

  /** The same for UTRAN, where the AMF's separation bit is clear. */
  public long verifyUtran(Avps vector) throws Exception {
    Map<String, String> expected = verify(vector, "0000");
    assertThat(vector.hex("Confidentiality-Key")).isEqualTo(expected.get("CK"));
    assertThat(vector.hex("Integrity-Key")).isEqualTo(expected.get("IK"));
    return Long.parseLong(expected.get("SQN"));
  }

  /** The same for an item of SWx. {@code accessNetwork} is empty for EAP-AKA. */
  public long verifyEap(Avps item, String accessNetwork) throws Exception {
    String challenge = item.hex("SIP-Authenticate");
    String autn = challenge.substring(32);
    Map<String, String> expected =
        verify(
            challenge.substring(0, 32),
            autn,
            item.hex("SIP-Authorization"),
            accessNetwork.isEmpty() ? "0000" : "8000");
    String keys = expected.get("CK") + expected.get("IK");
    assertThat(item.hex("Confidentiality-Key") + item.hex("Integrity-Key"))
        .isEqualTo(
            accessNetwork.isEmpty()
                ? keys
                : derive(keys, "20", accessNetwork.getBytes(UTF_8), autn));
    return Long.parseLong(expected.get("SQN"));
  }

  /** The same for 5G (TS 33.501 A.2 and A.4). */
  public long verifyFiveG(JsonNode vector, String networkName) throws Exception {
    String rand = vector.get("rand").asText();
    String autn = vector.get("autn").asText();
    Map<String, String> expected = verify(rand, autn, "8000");
    String keys = expected.get("CK") + expected.get("IK");
    byte[] name = networkName.getBytes(UTF_8);
    assertThat(vector.get("kausf").asText()).isEqualTo(derive(keys, "6a", name, autn));
    assertThat(vector.get("xresStar").asText())
        .isEqualTo(kdf(keys, "6b", HEX.formatHex(name), rand, expected.get("RES")).substring(32));
    return Long.parseLong(expected.get("SQN"));
  }

  /** RAND and AUTS. osmo-auc-gen cannot make an AUTS, so we do, and it reads the SQN back. */
  public byte[] resynchronisation(String rand, long sqn) throws Exception {
    Milenage milenage = new Milenage();
    milenage.setKeys(HEX.parseHex(phone.k() + phone.opc()));
    milenage.compute(HEX.parseHex(rand), 0, sqn, 0);
    String auts = "%012x%016x".formatted(sqn ^ milenage.resynchronisationAk(), milenage.macS());
    assertThat(osmo(rand, "-A", auts)).containsEntry("SQN.MS", Long.toString(sqn));
    return HEX.parseHex(rand + auts);
  }

  private Map<String, String> verify(Avps vector, String amf) throws Exception {
    return verify(vector.hex("RAND"), vector.hex("AUTN"), vector.hex("XRES"), amf);
  }

  private Map<String, String> verify(String rand, String autn, String xres, String amf)
      throws Exception {
    Map<String, String> expected = verify(rand, autn, amf);
    assertThat(xres).isEqualTo(expected.get("RES"));
    return expected;
  }

  private Map<String, String> verify(String rand, String autn, String amf) throws Exception {
    // With an SQN of zero, AUTN starts with the bare anonymity key.
    long sqn = maskedSqn(autn) ^ maskedSqn(osmo(rand, "-s", "0").get("AUTN"));
    Map<String, String> expected = osmo(rand, "-s", Long.toString(sqn), "-f", amf);
    assertThat(autn).isEqualTo(expected.get("AUTN"));
    return expected;
  }

  private Map<String, String> osmo(String rand, String... more)
      throws IOException, InterruptedException {
    String words =
        "osmo-auc-gen -3 -a milenage -k %s -o %s -r %s".formatted(phone.k(), phone.opc(), rand);
    Map<String, String> fields = new HashMap<>();
    Program.run(words, (Object[]) more)
        .lines()
        .map(line -> line.split(":\t", 2))
        .filter(field -> field.length == 2)
        .forEach(field -> fields.put(field[0], field[1]));
    return fields;
  }

  private static long maskedSqn(String autn) {
    return HexFormat.fromHexDigitsToLong(autn, 0, 12);
  }

  /** TS 33.401 A.2 and TS 33.402 A.2. */
  private static String derive(String ckThenIk, String code, byte[] network, String autn)
      throws GeneralSecurityException {
    return kdf(ckThenIk, code, HEX.formatHex(network), autn.substring(0, 12));
  }

  private static String kdf(String key, String code, String... parameters)
      throws GeneralSecurityException {
    Mac mac = Mac.getInstance("HmacSHA256");
    mac.init(new SecretKeySpec(HEX.parseHex(key), "HmacSHA256"));
    mac.update(HEX.parseHex(code));
    for (String parameter : parameters) {
      mac.update(HEX.parseHex(parameter + "%04x".formatted(parameter.length() / 2)));
    }
    return HEX.formatHex(mac.doFinal());
  }
}
