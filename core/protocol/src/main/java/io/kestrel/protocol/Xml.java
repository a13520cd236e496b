package io.kestrel.protocol;

import com.ctc.wstx.api.WstxInputProperties;
import com.ctc.wstx.stax.WstxInputFactory;
import java.io.StringReader;
import java.util.function.Consumer;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.codehaus.stax2.XMLInputFactory2;

/** Reads XML that comes from outside. With no DTD, it has no entity to expand or to fetch. */
public final class Xml {
  public static final int MAX_DEPTH = 64;

  private static final XMLInputFactory READERS = new WstxInputFactory();

  static {
    READERS.setProperty(XMLInputFactory.SUPPORT_DTD, false);
    READERS.setProperty(XMLInputFactory.IS_SUPPORTING_EXTERNAL_ENTITIES, false);
    // Otherwise it would not check the text that no visitor reads.
    READERS.setProperty(XMLInputFactory2.P_LAZY_PARSING, false);
    READERS.setProperty(WstxInputProperties.P_MAX_ELEMENT_DEPTH, MAX_DEPTH);
  }

  private Xml() {}

  /**
   * Shows each event of a document to the visitor.
   *
   * @throws IllegalArgumentException unless it is well formed and within the limits
   */
  public static void read(String document, Consumer<XMLStreamReader> visitor) {
    try {
      checkCharacters(document);
      XMLStreamReader reader = READERS.createXMLStreamReader(new StringReader(document));
      while (reader.hasNext()) {
        if (reader.next() == XMLStreamConstants.DTD) {
          throw new XMLStreamException("a DOCTYPE is not allowed");
        }
        visitor.accept(reader);
      }
      reader.close(); // The next reader gets its buffers.
    } catch (XMLStreamException e) {
      throw new IllegalArgumentException(
          "the XML is wrong: " + String.valueOf(e.getMessage()).replace('\n', ' '), e);
    }
  }

  /** Woodstox lets these pass, though XML 1.0 section 2.2 does not. */
  private static void checkCharacters(String document) throws XMLStreamException {
    for (int at = 0; at < document.length(); ) {
      int each = document.codePointAt(at);
      if (each >= 0xd800 && (each <= 0xdfff || each == 0xfffe || each == 0xffff)) {
        throw new XMLStreamException("U+%04X is not allowed".formatted(each));
      }
      at += Character.charCount(each);
    }
  }

  public static String escaped(String text) {
    return text.replace("&", "&amp;")
        .replace("<", "&lt;")
        .replace(">", "&gt;")
        .replace("\"", "&quot;");
  }
}
