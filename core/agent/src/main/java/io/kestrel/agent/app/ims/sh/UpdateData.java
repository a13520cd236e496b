package io.kestrel.agent.app.ims.sh;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kestrel.protocol.Digits;
import io.kestrel.protocol.ImsData;
import io.kestrel.protocol.RepositoryData;
import io.kestrel.protocol.Xml;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.Deflater;
import javax.xml.stream.XMLStreamReader;

/**
 * The User-Data of a PUR. The ServiceData element is cut out before the rest is parsed, so that it
 * is stored byte for byte. Bad input throws {@link IllegalArgumentException}.
 */
final class UpdateData {
  private static final String REPOSITORY = "/Sh-Data/RepositoryData/";
  private static final String STN_SR = "/Sh-Data/Sh-IMS-Data" + "/Extension".repeat(4) + "/STN-SR";
  private static final String SMS_REGISTRATION =
      "/Sh-Data/Sh-IMS-Data(/Extension)*/SMSRegistrationInfo";
  private static final String START = "<" + RepositoryData.ELEMENT;
  private static final String END = "</" + RepositoryData.ELEMENT;
  private static final int MAX_ELEMENTS = 32;
  private static final Pattern VALUE_OR_END = Pattern.compile("\"[^\"]*+\"|'[^']*+'|>");

  /** The text in each element, by its path. */
  private final Map<String, StringBuilder> texts = new HashMap<>();

  /** The prefixes that the elements around ServiceData declare. */
  private final Map<String, String> namespaces = new TreeMap<>();

  private String path = "";
  private String serviceData = "";

  UpdateData(byte[] userData) {
    String xml = textOf(userData);
    int start = xml.indexOf(START);
    if (RepositoryData.beginsElement(xml, start)) {
      int end = Math.max(start, endOfTag(xml, Math.max(start, xml.lastIndexOf(END))));
      serviceData = xml.substring(start, end);
      xml = xml.substring(0, start) + START + "/>" + xml.substring(end);
    }
    Xml.read(xml, this::visit);
  }

  RepositoryData repositoryData(Deflater deflater) {
    String indication = text(REPOSITORY + "ServiceIndication");
    int number = Integer.parseInt(text(REPOSITORY + "SequenceNumber"));
    // Data that was not found where it belongs must never pass for a deletion.
    boolean found = texts.containsKey(REPOSITORY + RepositoryData.ELEMENT);
    if (found == serviceData.isEmpty()
        || texts.keySet().stream()
                .filter(each ->
                    each.startsWith(REPOSITORY)
                        && !(each + "/").startsWith(REPOSITORY + "Extension/"))
                .count()
            != (found ? 3 : 2)) {
      throw new IllegalArgumentException("RepositoryData has other elements than its own");
    }
    return found
        ? RepositoryData.of(indication, number, withNamespaces(), deflater)
        : RepositoryData.empty(indication, number);
  }

  long stnSr() {
    long number = numberIn(text(STN_SR));
    if (number == Digits.NONE || !ImsData.isStnSr(number)) {
      throw new IllegalArgumentException("the STN-SR is no international number");
    }
    return number;
  }

  /**
   * {@link Digits#NONE} ends a registration (TS 29.328 6.1.2.1). Releases differ in how deep the
   * element lies, so any depth will do.
   */
  long gatewayNumber() {
    List<String> found =
        texts.keySet().stream().filter(each -> each.matches(SMS_REGISTRATION)).toList();
    if (found.size() != 1) {
      throw new IllegalArgumentException("a request has one SMSRegistrationInfo");
    }
    String text = text(found.getFirst() + "/IP-SM-GW-Number");
    long number = numberIn(text);
    if (number == Digits.NONE && !text.isEmpty()) {
      throw new IllegalArgumentException("the IP-SM-GW-Number is no number");
    }
    return number;
  }

  private static long numberIn(String text) {
    return Digits.pack(text.replaceFirst("^(tel:)?\\+", ""));
  }

  private void visit(XMLStreamReader reader) {
    if (reader.isStartElement()) {
      path += "/" + reader.getLocalName();
      if (texts.put(path, new StringBuilder()) != null || texts.size() > MAX_ELEMENTS) {
        throw new IllegalArgumentException("a request updates one thing");
      }
      for (int i = 0; i < reader.getNamespaceCount(); i++) {
        if (REPOSITORY.startsWith(path + "/") && reader.getNamespacePrefix(i) != null) {
          namespaces.put(
              reader.getNamespacePrefix(i), Objects.toString(reader.getNamespaceURI(i), ""));
        }
      }
    } else if (reader.isEndElement()) {
      path = path.substring(0, path.lastIndexOf('/'));
    } else if (reader.isCharacters() && texts.containsKey(path)) {
      texts.get(path).append(reader.getText());
    }
  }

  /** The element leaves its surroundings, so it must itself declare the prefixes that it uses. */
  private String withNamespaces() {
    if (namespaces.isEmpty()) {
      return serviceData;
    }
    var element = new StringBuilder(serviceData);
    String tag =
        VALUE_OR_END
            .matcher(serviceData.substring(0, endOfTag(serviceData, 0)))
            .replaceAll("")
            .replaceAll("\\s", "");
    namespaces.forEach((prefix, uri) -> {
      if (serviceData.contains(prefix + ":") && !tag.contains("xmlns:" + prefix + "=")) {
        element.insert(START.length(), " xmlns:%s=\"%s\"".formatted(prefix, Xml.escaped(uri)));
      }
    });
    return element.toString();
  }

  /** The place behind the tag that begins at {@code from}, or 0. A value may hold a bracket. */
  private static int endOfTag(String xml, int from) {
    Matcher next = VALUE_OR_END.matcher(xml).region(from, xml.length());
    while (next.find()) {
      if (xml.charAt(next.start()) == '>') {
        return next.end();
      }
    }
    return 0;
  }

  private String text(String wanted) {
    return Objects.toString(texts.get(wanted), "").strip();
  }

  /** Without a byte-order mark, and without the NUL with which a program in C may end it. */
  private static String textOf(byte[] bytes) {
    String text = new String(bytes, UTF_8);
    if (text.indexOf('\ufffd') >= 0 && !Arrays.equals(bytes, text.getBytes(UTF_8))) {
      throw new IllegalArgumentException("the XML is not in UTF-8");
    }
    return text.substring(text.startsWith("\ufeff") ? 1 : 0).trim();
  }
}
