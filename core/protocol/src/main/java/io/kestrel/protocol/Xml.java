package io.kestrel.protocol;

import java.io.StringReader;
import java.util.function.Consumer;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;

/** Reads XML that comes from outside. With no DTD, it has no entity to expand or to fetch. */
public final class Xml {
  public static final int MAX_DEPTH = 64;

  private static final XMLInputFactory READERS = XMLInputFactory.newDefaultFactory();

  static {
    READERS.setProperty(XMLInputFactory.SUPPORT_DTD, false);
    READERS.setProperty("jdk.xml.maxElementDepth", MAX_DEPTH);
  }

  private Xml() {}

  /**
   * Shows each event of a document to the visitor.
   *
   * @throws IllegalArgumentException unless it is well formed and within the limits
   */
  public static void read(String document, Consumer<XMLStreamReader> visitor) {
    try {
      XMLStreamReader reader = READERS.createXMLStreamReader(new StringReader(document));
      while (reader.hasNext()) {
        if (reader.next() == XMLStreamConstants.DTD) {
          throw new XMLStreamException("a DOCTYPE is not allowed");
        }
        visitor.accept(reader);
      }
    } catch (XMLStreamException e) {
      throw new IllegalArgumentException(
          "the XML is wrong: " + String.valueOf(e.getMessage()).replace('\n', ' '), e);
    }
  }

  public static String escaped(String text) {
    return text.replace("&", "&amp;")
        .replace("<", "&lt;")
        .replace(">", "&gt;")
        .replace("\"", "&quot;");
  }
}
