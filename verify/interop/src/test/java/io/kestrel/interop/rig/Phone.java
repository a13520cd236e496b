package io.kestrel.interop.rig;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HexFormat;
import java.util.random.RandomGenerator;

/** A subscriber's numbers, and the keys on its card in hex. */
public record Phone(String imsi, String msisdn, String k, String opc) {
  static Phone numbered(int number, RandomGenerator random) {
    return new Phone(
        "00101%010d".formatted(number), "999%09d".formatted(number), key(random), key(random));
  }

  /** One that the HSS has never heard of. */
  public static Phone stranger() {
    return new Phone("001018888888888", "998888888888", "", "");
  }

  public String path() {
    return "/v1/subscribers/" + imsi;
  }

  ObjectNode toJson() {
    return JsonNodeFactory.instance.objectNode().put("msisdn", msisdn).put("k", k).put("opc", opc);
  }

  private static String key(RandomGenerator random) {
    byte[] key = new byte[16];
    random.nextBytes(key);
    return HexFormat.of().formatHex(key);
  }
}
