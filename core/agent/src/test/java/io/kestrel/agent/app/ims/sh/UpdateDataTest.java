package io.kestrel.agent.app.ims.sh;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.kestrel.protocol.RepositoryData;
import java.io.StringReader;
import java.util.List;
import java.util.SplittableRandom;
import java.util.zip.Deflater;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.junit.jupiter.api.Test;

class UpdateDataTest {
  private static final Deflater DEFLATER = new Deflater();
  private static final String DATA =
      "<ServiceData ><x:a b='&#10;'><![CDATA[</ServiceData>]]><!-- é --></x:a></ServiceData\n>";

  @Test
  void dataIsKeptByteForByteWithThePrefixesThatItUses() {
    assertThat(parse("\ufeff<?xml version='1.0'?>\n" + around(DATA) + "\0").element())
        .isEqualTo(DATA.replaceFirst(" ", " xmlns:x=\"urn:x\" "));
    assertThat(parse(around("<ServiceData/>")).element()).isEqualTo("<ServiceData/>");
    assertThat(parse(around("")).isEmpty()).isTrue();
  }

  @Test
  void whatIsAmbiguousOrUnsafeIsRefused() {
    for (String xml :
        List.of(
            "<!DOCTYPE Sh-Data [<!ENTITY e 'text'>]>" + around("<ServiceData/>"),
            around("<ServiceData>&e;</ServiceData>"),
            around("<ServiceData>\uffff</ServiceData>"),
            around("<ServiceData>text \1 ]]></ServiceData>"),
            around("<ServiceData><undeclared:a/></ServiceData>"),
            around("<!-- <ServiceData/> -->"),
            around("<x:ServiceData>text</x:ServiceData>"),
            around("<Servicedata>text</Servicedata>"),
            around("<ServiceData/><ServiceData/>"),
            around(DATA + DATA),
            around("</RepositoryData><RepositoryData>"),
            around("<ServiceData>" + "<a>".repeat(64) + "</a>".repeat(64) + "</ServiceData>"),
            around(DATA).replace(">7<", ">65536<"))) {
      assertThatIllegalArgumentException().as(xml).isThrownBy(() -> parse(xml));
    }
  }

  @Test
  void damagedInputIsRefusedOrGivesWellFormedData() throws XMLStreamException {
    var random = new SplittableRandom(1);
    byte[] sound =
        ("<?xml version='1.0'?><!--DOCTYPE a [<!ENTITY e 'x'>]-->" + around(DATA)).getBytes(UTF_8);
    int taken = 0;
    for (int i = 0; i < 20_000; i++) {
      byte[] bytes = sound.clone();
      for (int edits = random.nextInt(1, 3); edits > 0; edits--) {
        int length = random.nextInt(1, 4);
        System.arraycopy(
            sound,
            random.nextInt(sound.length - length),
            bytes,
            random.nextInt(sound.length - length),
            length);
      }
      RepositoryData data;
      try {
        data = new UpdateData(bytes).repositoryData(DEFLATER);
      } catch (IllegalArgumentException refused) {
        continue;
      }
      // The JDK's parser judges ours.
      XMLStreamReader judge =
          XMLInputFactory.newDefaultFactory()
              .createXMLStreamReader(new StringReader("<Sh-Data>" + data.element() + "</Sh-Data>"));
      while (judge.hasNext()) {
        judge.next();
      }
      assertThat(data.isEmpty()).isFalse();
      taken++;
    }
    assertThat(taken).isBetween(500, 10_000);
  }

  @Test
  void anExtensionIsIgnored() {
    assertThat(parse(around("<ServiceData/><Extension><a/></Extension>")).element())
        .isEqualTo("<ServiceData/>");
  }

  @Test
  void aStartTagMayHaveSpacesAndBrackets() {
    for (String data :
        List.of(
            "<ServiceData xmlns:x = 'urn:x'><x:a/></ServiceData>",
            "<ServiceData a='>' xmlns:x='urn:x'><x:a/></ServiceData>",
            "<ServiceData a='>'/>")) {
      assertThat(parse(around(data)).element()).isEqualTo(data);
    }
  }

  private static RepositoryData parse(String xml) {
    return new UpdateData(xml.getBytes(UTF_8)).repositoryData(DEFLATER);
  }

  private static String around(String data) {
    return "<Sh-Data xmlns:x='urn:x' xmlns:unused='urn:u'><RepositoryData><ServiceIndication>s</ServiceIndication><SequenceNumber>7</SequenceNumber>"
        + data
        + "</RepositoryData></Sh-Data>";
  }
}
