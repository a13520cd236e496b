package io.kestrel.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.MalformedException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;
import org.jspecify.annotations.Nullable;

/**
 * One document of an application server (TS 29.328 7.6.1). Agents compress it and expand it, so no
 * replica depends on what a compressor does.
 *
 * @param plainBytes of the ServiceData element; 0 if there is none, as in a deletion
 * @param deflated that element, with its tags
 */
public record RepositoryData(
    String serviceIndication, int sequenceNumber, int plainBytes, byte[] deflated)
    implements Encodable {
  /** For one subscriber. */
  public static final int MAX_DOCUMENTS = 16;

  /** For all of those, uncompressed. Any answer then fits a Diameter message of 64 KB. */
  public static final int MAX_BYTES = 40_000;

  public static final int MAX_SEQUENCE_NUMBER = 65_535;
  public static final int MAX_INDICATION = 128;
  public static final String ELEMENT = "ServiceData";

  /**
   * Checks and compresses a ServiceData element.
   *
   * @throws IllegalArgumentException with the reason
   */
  public static RepositoryData of(String serviceIndication, int sequenceNumber, String element) {
    try (var deflater = new Deflater()) {
      return of(serviceIndication, sequenceNumber, element, deflater);
    }
  }

  /** The same with the caller's deflater, since a new one takes 256 KB. */
  public static RepositoryData of(
      String serviceIndication, int sequenceNumber, String element, Deflater deflater) {
    if (!beginsElement(element, 0)) {
      throw new IllegalArgumentException("the data must be one " + ELEMENT + " element");
    }
    Xml.read(element, _ -> {});
    byte[] plain = element.getBytes(UTF_8);
    deflater.reset();
    deflater.setInput(plain);
    deflater.finish();
    byte[] room = new byte[plain.length + plain.length / 8 + 64];
    return new RepositoryData(
            serviceIndication,
            sequenceNumber,
            plain.length,
            Arrays.copyOf(room, deflater.deflate(room)))
        .checked();
  }

  /** The same without data. */
  public static RepositoryData empty(String serviceIndication, int sequenceNumber) {
    return new RepositoryData(serviceIndication, sequenceNumber, 0, new byte[0]).checked();
  }

  /** Whether a ServiceData tag begins at this place. */
  public static boolean beginsElement(String xml, int at) {
    int after = at + ELEMENT.length() + 1;
    return xml.startsWith("<" + ELEMENT, at)
        && after < xml.length()
        && "/> \t\r\n".indexOf(xml.charAt(after)) >= 0;
  }

  public static boolean isIndication(String text) {
    return !text.isEmpty()
        && text.length() <= MAX_INDICATION
        && text.chars().allMatch(each -> each >= ' ' && each <= '~');
  }

  /** Whether one subscriber can have them all. It remembers as many deletions again. */
  public static boolean fit(List<RepositoryData> documents) {
    long deletions = documents.stream().filter(RepositoryData::isEmpty).count();
    return Math.max(deletions, documents.size() - deletions) <= MAX_DOCUMENTS
        && documents.stream().mapToLong(RepositoryData::plainBytes).sum() <= MAX_BYTES;
  }

  public boolean isEmpty() {
    return plainBytes == 0;
  }

  /** The ServiceData element, or an empty text. */
  public String element() {
    byte[] plain = new byte[plainBytes];
    expandInto(plain, 0);
    return new String(plain, UTF_8);
  }

  /** Writes the {@link #plainBytes} of that element. */
  public void expandInto(byte[] target, int offset) {
    try (var inflater = new Inflater()) {
      inflater.setInput(deflated);
      if (inflater.inflate(target, offset, plainBytes) < plainBytes) {
        throw new DataFormatException("it is too short");
      }
    } catch (DataFormatException e) {
      throw new MalformedException("repository data is damaged: " + e.getMessage());
    }
  }

  /** TS 29.328 6.1.2.1: 0 is for new data alone. */
  public int nextSequenceNumber() {
    return sequenceNumber % MAX_SEQUENCE_NUMBER + 1;
  }

  public RepositoryData numbered(int other) {
    return new RepositoryData(serviceIndication, other, plainBytes, deflated);
  }

  public static RepositoryData decode(Decoder in) {
    return new RepositoryData(in.getString(), in.getShort(), in.getInt(), in.getBytes());
  }

  @Override
  public void encode(Encoder out) {
    out.putString(serviceIndication).putShort(sequenceNumber).putInt(plainBytes).putBytes(deflated);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof RepositoryData that
        && serviceIndication.equals(that.serviceIndication)
        && sequenceNumber == that.sequenceNumber
        && Arrays.equals(deflated, that.deflated);
  }

  @Override
  public int hashCode() {
    return Objects.hash(serviceIndication, sequenceNumber);
  }

  private RepositoryData checked() {
    if (!isIndication(serviceIndication)) {
      throw new IllegalArgumentException(
          "a service indication has 1 to " + MAX_INDICATION + " printable ASCII characters");
    }
    if (sequenceNumber < 0 || sequenceNumber > MAX_SEQUENCE_NUMBER) {
      throw new IllegalArgumentException("a sequence number is from 0 to " + MAX_SEQUENCE_NUMBER);
    }
    return this;
  }
}
