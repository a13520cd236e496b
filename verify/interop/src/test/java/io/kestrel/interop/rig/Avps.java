package io.kestrel.interop.rig;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** A message or an AVP as OTP decoded it. A path is AVP names with slashes between them. */
public record Avps(JsonNode json) {
  public List<Avps> all(String path) {
    Stream<JsonNode> found = Stream.of(json);
    for (String name : path.split("/", -1)) {
      found =
          found
              .filter(group -> group.has(name))
              .map(group -> group.get(name))
              .flatMap(avp -> avp.isArray() ? avp.valueStream() : Stream.of(avp));
    }
    return found.map(Avps::new).toList();
  }

  public Avps one(String path) {
    assertThat(all(path)).as("%s in %s", path, json).hasSize(1);
    return all(path).getFirst();
  }

  public boolean has(String path) {
    return !all(path).isEmpty();
  }

  public long number(String path) {
    return one(path).json.longValue();
  }

  public List<Long> numbers(String path) {
    return all(path).stream().map(avp -> avp.json.longValue()).toList();
  }

  public String hex(String path) {
    return one(path).hex();
  }

  public String hex() {
    return json.textValue().toLowerCase(Locale.ROOT);
  }

  public String text(String path) {
    return one(path).text();
  }

  public String text() {
    return new String(Request.hex(hex()), UTF_8);
  }

  public List<String> texts(String path) {
    return all(path).stream().map(Avps::text).toList();
  }

  /** The Result-Code, or an Experimental-Result-Code after an E. An answer has just one. */
  public String result() {
    assertThat(has("Result-Code")).as("%s", json).isNotEqualTo(has("Experimental-Result"));
    if (has("Result-Code")) {
      return Long.toString(number("Result-Code"));
    }
    assertThat(number("Experimental-Result/Vendor-Id")).isEqualTo(10415);
    return "E" + number("Experimental-Result/Experimental-Result-Code");
  }

  /** Whether this answer asks for the request to be made again later. */
  public boolean isBusy() {
    return List.of("3002", "3004", "E4181").contains(result());
  }
}
