package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import java.util.List;

/**
 * What the subscribers of a profile get in the IMS (TS 29.228 annex B).
 *
 * @param visitedNetworks the values of Visited-Network-Identifier from which they may register;
 *     with none, any
 * @param eventFunctions the primary and the secondary for online charging, as far as there are any
 * @param collectionFunctions the same for offline charging
 * @param filterCriteria InitialFilterCriteria elements, each well-formed XML
 * @param servesUnregistered whether any of those applies to a user who is not registered
 */
public record ImsService(
    String name,
    Domains domains,
    Capabilities capabilities,
    List<String> visitedNetworks,
    List<String> eventFunctions,
    List<String> collectionFunctions,
    List<String> filterCriteria,
    boolean servesUnregistered)
    implements Item {

  /**
   * The domains of a subscriber's identities, in lower case.
   *
   * @param home that of those which come from the IMSI
   * @param numbers that of the number's SIP URI
   */
  public record Domains(String home, String numbers, long homeKey, long numbersKey)
      implements Encodable {
    public Domains(String home, String numbers) {
      this(
          home,
          numbers,
          ImsIdentities.domainKey("@" + home),
          ImsIdentities.domainKey("@" + numbers));
    }

    public static Domains decode(Decoder in) {
      return new Domains(in.getString(), in.getString());
    }

    @Override
    public void encode(Encoder out) {
      out.putString(home).putString(numbers);
    }
  }

  /** Server-Capabilities, by which an I-CSCF chooses an S-CSCF (TS 29.228 6.7). */
  public record Capabilities(List<Integer> mandatory, List<Integer> optional, List<String> servers)
      implements Encodable {
    public static final Capabilities ANY = new Capabilities(List.of(), List.of(), List.of());

    static Capabilities decode(Decoder in) {
      return new Capabilities(
          in.getAll(Decoder::getInt), in.getAll(Decoder::getInt), in.getAll(Decoder::getString));
    }

    @Override
    public void encode(Encoder out) {
      out.putAll(mandatory, out::putInt)
          .putAll(optional, out::putInt)
          .putAll(servers, out::putString);
    }
  }

  /** A service with one domain, and nothing else. */
  public static ImsService plain(String name, String domain) {
    return new ImsService(
        name,
        new Domains(domain, domain),
        Capabilities.ANY,
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        false);
  }

  public boolean admitsFrom(String visitedNetwork) {
    return visitedNetworks.isEmpty()
        || visitedNetwork.equals(domains.home)
        || visitedNetworks.contains(visitedNetwork);
  }

  @Override
  public Kind kind() {
    return Kind.IMS;
  }

  static ImsService decode(Decoder in) {
    return new ImsService(
        in.getString(),
        Domains.decode(in),
        Capabilities.decode(in),
        in.getAll(Decoder::getString),
        in.getAll(Decoder::getString),
        in.getAll(Decoder::getString),
        in.getAll(Decoder::getString),
        in.getBoolean());
  }

  @Override
  public void encode(Encoder out) {
    kind()
        .begin(out)
        .putString(name)
        .put(domains)
        .put(capabilities)
        .putAll(visitedNetworks, out::putString)
        .putAll(eventFunctions, out::putString)
        .putAll(collectionFunctions, out::putString)
        .putAll(filterCriteria, out::putString)
        .putBoolean(servesUnregistered);
  }
}
