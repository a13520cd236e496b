package io.kestrel.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.StringReader;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import javax.xml.XMLConstants;
import javax.xml.parsers.DocumentBuilder;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import javax.xml.validation.SchemaFactory;
import org.w3c.dom.Element;
import org.w3c.dom.Node;
import org.xml.sax.InputSource;
import org.xml.sax.SAXException;
import org.xml.sax.SAXParseException;
import org.xml.sax.helpers.DefaultHandler;

/**
 * An operator's initial filter criteria (TS 29.228 annex B.2.2). An S-CSCF refuses a whole profile
 * for one misplaced element, so they are held to a schema before they are stored.
 *
 * @param servesUnregistered whether any applies to a user who is not registered
 */
record FilterCriteria(List<String> elements, boolean servesUnregistered) {
  /** With the identities, they fit a Diameter message of 64 KB. */
  private static final int MAX_BYTES = 48_000;

  private static final String ROOT = "<InitialFilterCriteria>";
  private static final int REGISTERED_PART = 0;
  private static final int ABSENT = -1;

  static FilterCriteria check(List<String> given) {
    List<String> elements = given.stream().map(String::strip).toList();
    if (elements.stream().mapToLong(each -> each.getBytes(UTF_8).length).sum() > MAX_BYTES) {
      throw ApiException.invalid("filterCriteria must have at most " + MAX_BYTES + " bytes");
    }
    Set<Integer> priorities = new HashSet<>();
    boolean servesUnregistered = false;
    for (String xml : elements) {
      Element criterion = Fields.within("filterCriteria." + priorities.size(), () -> parse(xml));
      if (!priorities.add(numberIn(criterion, "Priority"))) {
        throw ApiException.invalid("two of filterCriteria have the same Priority");
      }
      servesUnregistered |= numberIn(criterion, "ProfilePartIndicator") != REGISTERED_PART;
    }
    return new FilterCriteria(elements, servesUnregistered);
  }

  private static Element parse(String xml) {
    // It goes into the middle of a document, where a declaration cannot stand.
    if (!xml.startsWith(ROOT)) {
      throw ApiException.invalid("the text must begin with " + ROOT);
    }
    try {
      return parser().parse(new InputSource(new StringReader(xml))).getDocumentElement();
    } catch (SAXException | IOException e) {
      throw ApiException.invalid("the XML is wrong: " + e.getMessage());
    }
  }

  private static DocumentBuilder parser() {
    try {
      DocumentBuilderFactory factory = DocumentBuilderFactory.newDefaultNSInstance();
      factory.setFeature(XMLConstants.FEATURE_SECURE_PROCESSING, true);
      factory.setFeature("http://apache.org/xml/features/disallow-doctype-decl", true);
      factory.setSchema(
          SchemaFactory.newDefaultInstance()
              .newSchema(FilterCriteria.class.getResource("filter-criteria.xsd")));
      DocumentBuilder parser = factory.newDocumentBuilder();
      parser.setErrorHandler(
          new DefaultHandler() {
            @Override
            public void error(SAXParseException invalid) throws SAXException {
              throw invalid;
            }
          });
      return parser;
    } catch (ParserConfigurationException | SAXException e) {
      throw new IllegalStateException(e);
    }
  }

  private static int numberIn(Element criterion, String name) {
    Node found = criterion.getElementsByTagName(name).item(0);
    return found == null ? ABSENT : Integer.parseInt(found.getTextContent().strip());
  }
}
