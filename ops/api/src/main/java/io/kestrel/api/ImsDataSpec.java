package io.kestrel.api;

import static java.util.Objects.requireNonNullElse;

import io.kestrel.protocol.Amf;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.ImsData;
import io.kestrel.protocol.ImsRegistration;
import io.kestrel.protocol.ImsRequest;
import io.kestrel.protocol.ImsService;
import io.kestrel.protocol.NodeRegistration;
import io.kestrel.protocol.RatType;
import io.kestrel.protocol.RepositoryData;
import io.kestrel.protocol.Scscf;
import io.kestrel.protocol.ShSubscription;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A subscriber's {@link ImsData} as the API reads and shows it. */
public record ImsDataSpec(
    @Nullable List<Document> repositoryData,
    @Nullable String stnSr,
    @Nullable List<Subscription> subscriptions,
    @Nullable Registration registration,
    @Nullable List<Node> servingNodes) {
  private static final String HOST = "[!-~]{1,255}";

  /** {@code serviceData} is that element of TS 29.328, with its tags. Empty, it deletes. */
  public record Document(
      @Nullable String serviceIndication,
      @Nullable Integer sequenceNumber,
      @Nullable String serviceData) {
    static Document of(RepositoryData data) {
      return new Document(data.serviceIndication(), data.sequenceNumber(), data.element());
    }

    RepositoryData toData() {
      String indication = requireNonNullElse(serviceIndication, "");
      int number = requireNonNullElse(sequenceNumber, 0);
      return "".equals(serviceData)
          ? RepositoryData.empty(indication, number)
          : RepositoryData.of(indication, number, requireNonNullElse(serviceData, "").strip());
    }
  }

  /** See {@link ShSubscription}. */
  public record Subscription(
      @Nullable String host,
      @Nullable String realm,
      @Nullable String publicIdentity,
      @Nullable String data,
      @Nullable String serviceIndication,
      @Nullable String expires) {
    static Subscription of(ShSubscription wish) {
      return new Subscription(
          wish.server().name(),
          wish.server().realm(),
          wish.publicIdentity(),
          nameOf(wish.data()),
          wish.serviceIndication().isEmpty() ? null : wish.serviceIndication(),
          wish.expirySeconds() == ShSubscription.NEVER
              ? null
              : Instant.ofEpochSecond(wish.expirySeconds()).toString());
    }

    ShSubscription toData() {
      ShSubscription.Data kind = named("data", data, ShSubscription.Data.values());
      return new ShSubscription(
          hostOf(host, realm),
          matching("publicIdentity", publicIdentity, "(sip|tel):\\+[!-~]{1,300}"),
          kind,
          kind == ShSubscription.Data.REPOSITORY_DATA
              ? RepositoryData.empty(requireNonNullElse(serviceIndication, ""), 0)
                  .serviceIndication()
              : "",
          expires == null
              ? ShSubscription.NEVER
              : Math.clamp(Instant.parse(expires).getEpochSecond(), 0, ShSubscription.NEVER));
    }
  }

  /** See {@link ImsRegistration}. */
  public record Registration(
      @Nullable String state,
      @Nullable String scscf,
      @Nullable String host,
      @Nullable String realm,
      @Nullable Told told) {
    static Registration of(ImsRegistration at) {
      Scscf scscf = at.scscf();
      return new Registration(
          nameOf(at.state()),
          scscf.name(),
          scscf.host().name(),
          scscf.host().realm(),
          at.told() == null ? null : Told.of(at.told()));
    }

    ImsRegistration toData() {
      return new ImsRegistration(
          named("state", state, ImsRegistration.State.values()),
          new Scscf(
              matching("scscf", scscf, "[!-~]{1," + ImsRequest.MAX_TEXT + "}"),
              hostOf(host, realm)),
          told == null ? null : told.toData());
    }
  }

  /** See {@link ImsRegistration.Told}. */
  public record Told(long fingerprint, @Nullable String homeDomain, @Nullable String numberDomain) {
    static Told of(ImsRegistration.Told told) {
      return new Told(told.fingerprint(), told.domains().home(), told.domains().numbers());
    }

    ImsRegistration.Told toData() {
      return new ImsRegistration.Told(
          fingerprint,
          new ImsService.Domains(
              ImsServiceSpec.domain("homeDomain", homeDomain),
              ImsServiceSpec.domain("numberDomain", numberDomain)));
    }
  }

  /** See {@link NodeRegistration}. */
  public record Node(
      @Nullable String kind,
      @Nullable String host,
      @Nullable String realm,
      @Nullable String number,
      @Nullable String instanceId,
      @Nullable String callback,
      @Nullable String dataCallback,
      @Nullable String roamingIn,
      @Nullable String ratType,
      @Nullable Boolean purged,
      @Nullable Boolean doubted) {
    static Node of(NodeRegistration node) {
      String kind = nameOf(node.kind());
      String digits = node.number() == Digits.NONE ? null : Digits.unpack(node.number());
      Boolean doubted = node.doubted() ? Boolean.TRUE : null;
      if (node.kind() != NodeRegistration.Kind.AMF) {
        return new Node(
            kind,
            node.host().name(),
            node.host().realm(),
            digits,
            null,
            null,
            null,
            null,
            null,
            null,
            doubted);
      }
      Amf amf = Amf.of(node.host());
      String dataCallback = amf.dataCallback().isEmpty() ? null : amf.dataCallback();
      return new Node(
          kind,
          amf.guami(),
          null,
          null,
          amf.instanceId(),
          amf.callback(),
          dataCallback,
          digits,
          node.radio() == RatType.NR ? null : node.radio().text(),
          node.purged(),
          doubted);
    }

    NodeRegistration toData() {
      return toNode().withDoubt(Objects.equals(doubted, true));
    }

    private NodeRegistration toNode() {
      NodeRegistration.Kind named = named("kind", kind, NodeRegistration.Kind.values());
      if (named == NodeRegistration.Kind.AMF) {
        return toAmf();
      }
      boolean hasNumber =
          named == NodeRegistration.Kind.IP_SM_GW
              || (named == NodeRegistration.Kind.SMSF && number != null);
      return new NodeRegistration(
          named,
          hostOf(host, realm),
          hasNumber ? Digits.pack(matching("number", number, "\\d{1,15}")) : Digits.NONE);
    }

    NodeRegistration toAmf() {
      String uri = "[!-~]{1," + Amf.MAX_CALLBACK + "}";
      var amf =
          new Amf(
              matching("host", host, Amf.GUAMI.pattern()),
              matching("instanceId", instanceId, "[!-~]{1," + Amf.MAX_INSTANCE_ID + "}"),
              matching("callback", callback, uri),
              dataCallback == null ? "" : matching("dataCallback", dataCallback, uri));
      long abroad =
          roamingIn == null
              ? Digits.NONE
              : Digits.pack(matching("roamingIn", roamingIn, "\\d{5,6}"));
      return NodeRegistration.ofAmf(amf, (int) abroad)
          .withRadio(ratType == null ? RatType.NR : RatType.of(ratType))
          .withPurged(Objects.equals(purged, true));
    }
  }

  public static ImsDataSpec of(ImsData data) {
    return new ImsDataSpec(
        data.documents().stream().map(Document::of).toList(),
        data.stnSr() == Digits.NONE ? null : Digits.unpack(data.stnSr()),
        data.subscriptions().stream().map(Subscription::of).toList(),
        data.registration() == null ? null : Registration.of(data.registration()),
        data.nodes().isEmpty() ? null : data.nodes().stream().map(Node::of).toList());
  }

  ImsData toData() {
    try {
      List<RepositoryData> documents = all(repositoryData, Document::toData);
      require(
          RepositoryData.fit(documents),
          "repositoryData takes %d documents, of %d bytes in all"
              .formatted(RepositoryData.MAX_DOCUMENTS, RepositoryData.MAX_BYTES));
      require(
          documents.stream().map(RepositoryData::serviceIndication).distinct().count()
              == documents.size(),
          "two documents have one serviceIndication");
      List<ShSubscription> wishes = all(subscriptions, Subscription::toData);
      require(
          wishes.size() <= ShSubscription.MAX,
          "there are over " + ShSubscription.MAX + " subscriptions");
      long number = stnSr == null ? Digits.NONE : Digits.pack(stnSr.replaceFirst("^\\+", ""));
      require(
          stnSr == null || stnSr.isEmpty() || (number != Digits.NONE && ImsData.isStnSr(number)),
          "stnSr must be an international number");
      return new ImsData(
          registration == null ? null : registration.toData(),
          number,
          documents,
          wishes,
          stnSr == null ? ImsData.Extent.ITS_DOCUMENTS : ImsData.Extent.ITS_DOCUMENTS_AND_STN_SR,
          all(servingNodes, Node::toData));
    } catch (DateTimeParseException e) {
      // Its message quotes the text, which may be a key.
      throw ApiException.invalid("ims: expires must be a time such as 2030-01-31T12:00:00Z");
    } catch (IllegalArgumentException e) {
      throw ApiException.invalid("ims: " + e.getMessage());
    }
  }

  private static <S, T> List<T> all(@Nullable List<S> given, Function<S, T> convert) {
    require(given == null || given.stream().allMatch(Objects::nonNull), "a list has a null");
    return given == null ? List.of() : given.stream().map(convert).toList();
  }

  private static Host hostOf(@Nullable String host, @Nullable String realm) {
    return new Host(matching("host", host, HOST), matching("realm", realm, HOST));
  }

  private static String matching(String field, @Nullable String text, String regex) {
    String given = requireNonNullElse(text, "");
    require(given.matches(regex), field + " is missing or malformed");
    return given;
  }

  private static <E extends Enum<E>> E named(String field, @Nullable String name, E[] values) {
    List<String> names = Stream.of(values).map(ImsDataSpec::nameOf).toList();
    require(name != null && names.contains(name), field + " must be one of " + names);
    return values[names.indexOf(name)];
  }

  private static String nameOf(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new IllegalArgumentException(otherwise);
    }
  }
}
