package io.kestrel.operator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.kestrel.aka.Sqn;
import io.kestrel.api.AdminClient;
import io.kestrel.api.ApiException;
import io.kestrel.api.Fields;
import io.kestrel.api.ImsDataSpec;
import io.kestrel.api.Json;
import io.kestrel.api.JsonAttributes;
import io.kestrel.api.LastRefusal;
import io.kestrel.api.MmeList;
import io.kestrel.api.SubscriberAtSites;
import io.kestrel.api.SubscriberPage;
import io.kestrel.api.SubscriberView;
import io.kestrel.api.SubscriberWrite;
import io.kestrel.api.Swap;
import io.kestrel.api.Written;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Digits;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code hss subscriber}. */
@Command(
    name = "subscriber",
    description = "Shows and changes subscribers.",
    subcommands = {
      SubscriberCommand.Show.class,
      SubscriberLists.ListSome.class,
      SubscriberLists.Count.class,
      SubscriberCommand.Add.class,
      SubscriberCommand.Change.class,
      SubscriberCommand.SwapSim.class,
      SubscriberCommand.Cancel.class,
      SubscriberCommand.Delete.class,
      SubscriberCommand.MendNumbers.class
    })
public final class SubscriberCommand {
  private SubscriberCommand() {}

  @Command(
      name = "mend-numbers",
      description = "Has each number lead to its subscriber again, after changes were lost.")
  static final class MendNumbers extends ApiCommand {
    @Override
    protected void run(AdminClient api) {
      NumberMending.run(this, api);
    }
  }

  @Command(name = "show", description = "Shows a subscriber at all three sites.")
  static final class Show extends ApiCommand {
    @Parameters(
        paramLabel = "IMSI",
        description = "An IMSI, an ICCID, or an MSISDN behind a plus sign.")
    String who = "";

    @Option(names = "--json", description = "Print all of it, as JSON.")
    boolean json;

    @Override
    protected void run(AdminClient api) {
      String path =
          who.startsWith("+") ? numberPath(who) : AdminClient.subscriberPath(imsiOf(api, who));
      Optional<AdminClient.Tagged<SubscriberView>> confirmed = confirmed(api, path);
      SubscriberAtSites found =
          api.call(
              "GET",
              confirmed.map(read -> AdminClient.subscriberPath(read.body().imsi())).orElse(path)
                  + "/sites",
              null,
              SubscriberAtSites.class);
      if (json) {
        ObjectNode all = Json.MAPPER.valueToTree(found);
        confirmed.ifPresent(read -> all.put("etag", read.etag()));
        sayJson(all);
        return;
      }
      confirmed.ifPresent(read -> describe(read.body(), read.etag()));
      say(
          "Partition "
              + found.partition()
              + ", owned by "
              + (found.owner() == null ? "nobody" : "site " + found.owner()));
      List<List<Object>> rows =
          new ArrayList<>(
              List.of(
                  List.of(
                      "SITE", "VERSION", "MME", "NEXT SEQ", "NEXT SQN FROM", "NOTICES OWED TO")));
      found.sites().forEach(copy -> rows.add(row(copy)));
      sayTable(rows);
    }

    /** Without the owner's word the copies are still worth seeing, but they are no answer. */
    private Optional<AdminClient.Tagged<SubscriberView>> confirmed(AdminClient api, String path) {
      try {
        return Optional.of(api.callTagged("GET", path, null, SubscriberView.class));
      } catch (ApiException e) {
        if (e.status() == ApiException.NOT_FOUND && !who.startsWith("+")) {
          throw new ApiException(
              e.status(), "no such subscriber: " + who + " (a phone number needs a + before it)");
        }
        if (e.status() != ApiException.UNAVAILABLE) {
          throw e;
        }
        warn("Any copies below may be out of date: " + e.reason());
        fail();
        return Optional.empty();
      }
    }

    private void describe(SubscriberView view, String etag) {
      say(
          "IMSI %s, MSISDN %s, profile %s, AMF %s%s"
              .formatted(
                  view.imsi(),
                  requireNonNullElse(view.msisdn(), "none"),
                  view.profile(),
                  view.amf(),
                  view.barred() ? ", BARRED" : ""));
      view.staticAddresses()
          .forEach((apn, address) -> say("Static address " + address + " on " + apn));
      view.attributes().forEach((field, value) -> say("Its own " + field + ": " + value));
      describe(view.state());
      say("ETag " + etag);
    }

    private void describe(SubscriberView.State state) {
      if (state.registeredAt() != null) {
        say(
            "Last registered at %s, in network %s, by %s, with device %s"
                .formatted(
                    state.registeredAt(),
                    state.visitedPlmn(),
                    state.rat(),
                    requireNonNullElse(state.imeisv(), "unknown")));
      }
      if (state.scscf() != null) {
        say("In the IMS: " + state.imsState() + " at " + state.scscf());
      }
      if (state.ims() instanceof ImsDataSpec(List<ImsDataSpec.Document> documents, _, _, _, _)
          && documents != null) {
        documents.forEach(each ->
            say(
                "Repository data: %s, sequence number %d"
                    .formatted(each.serviceIndication(), each.sequenceNumber())));
      }
      if (state.ims() instanceof ImsDataSpec(_, _, _, _, List<ImsDataSpec.Node> nodes)
          && nodes != null) {
        nodes.forEach(each ->
            say(
                "%s by the %s %s%s"
                    .formatted(
                        Objects.equals(each.purged(), true) ? "Purged" : "Served",
                        each.kind(),
                        each.host(),
                        each.roamingIn() == null ? "" : ", roaming in " + each.roamingIn())));
      }
      LastRefusal last = state.lastRefusal();
      if (last != null) {
        say(
            "Last refused at %s, in network %s, through %s: %s (%d)"
                .formatted(
                    last.time(),
                    last.visitedPlmn(),
                    requireNonNullElse(last.mme(), "an MME"),
                    last.reason(),
                    last.result()));
      }
    }

    private static List<Object> row(SubscriberAtSites.Copy copy) {
      SubscriberView view = copy.subscriber();
      if (view == null) {
        return List.of(copy.site(), "-", "(" + copy.error() + ")", "-", "-", "-");
      }
      SubscriberView.State state = view.state();
      return List.of(
          copy.site(),
          view.version(),
          requireNonNullElse(state.mme(), "none") + (state.purged() ? " (purged)" : ""),
          state.nextSeq(),
          "0x" + HexFormat.of().toHexDigits(Sqn.of(Math.min(state.nextSeq(), Sqn.MAX_SEQ), 0), 12),
          state.noticesOwed().isEmpty() ? "nobody" : String.join(", ", state.noticesOwed()));
    }
  }

  /** The fields of a write. Keys come from a file, since other users can read a command line. */
  abstract static class Write extends ApiCommand {
    @Option(names = "--msisdn", description = "The number, or '' for none.")
    @Nullable String msisdn;

    @Option(
        names = "--keys-file",
        paramLabel = "FILE",
        description = "JSON with k, and op or opc. /dev/stdin will do.")
    @Nullable Path keysFile;

    @Option(names = "--amf", description = "Four hex digits.")
    @Nullable String amf;

    @Option(names = "--sqn", description = "The highest SQN used so far, in decimal.")
    @Nullable Long sqn;

    @Option(names = "--profile", description = "A profile's name.")
    @Nullable String profile;

    @Option(
        names = "--barred",
        paramLabel = "true|false",
        description = "Whether service is barred.")
    @Nullable String barred;

    @Option(
        names = "--address",
        paramLabel = "APN=IP",
        description =
            "A static address, or IPV4,IPV6. Those given replace all others; APN= alone clears them.")
    @Nullable List<String> addresses;

    @Option(
        names = "--extra-apns",
        paramLabel = "APN,...",
        description = "APNs of the catalogue, beside the profile's. '' for none.")
    @Nullable String extraApns;

    @Option(
        names = "--extra-barring",
        paramLabel = "CATEGORY,...",
        description = "Categories to bar beside the profile's, such as international. '' for none.")
    @Nullable String extraBarring;

    @Option(
        names = "--roaming",
        paramLabel = "true|false|AGREEMENT",
        description = "Its own roaming rule, or '' for the profile's.")
    @Nullable String roaming;

    @Option(
        names = "--uplink",
        paramLabel = "BIT/S",
        description = "Its own uplink rate, or '' for the profile's.")
    @Nullable String uplink;

    @Option(
        names = "--downlink",
        paramLabel = "BIT/S",
        description = "Its own downlink rate, or '' for the profile's.")
    @Nullable String downlink;

    @Option(
        names = "--iccid",
        paramLabel = "ICCID",
        description = "The card's number, or '' for none.")
    @Nullable String iccid;

    @Option(
        names = "--status",
        paramLabel = "active|stock",
        description = "A SIM in stock gets no service.")
    @Nullable String status;

    private record Keys(@Nullable String k, @Nullable String op, @Nullable String opc) {}

    /** An APN may be named twice, once for each family. */
    private static Map<String, String> byApn(List<String> pairs) {
      Map<String, String> byApn = new TreeMap<>();
      for (String pair : pairs) {
        String[] parts = pair.split("=", 2);
        if (parts.length < 2) {
          throw ApiException.invalid("--address must be APN=IP");
        }
        if (!parts[1].isEmpty()) {
          byApn.merge(parts[0], parts[1], (first, second) -> first + "," + second);
        }
      }
      return byApn;
    }

    private Map<String, JsonNode> attributes() {
      Map<String, JsonNode> given = new LinkedHashMap<>();
      BiConsumer<Attribute, @Nullable String> take =
          (attribute, text) -> {
            if (text != null) {
              given.put(attribute.field, JsonAttributes.ofText(attribute, text));
            }
          };
      take.accept(Attribute.EXTRA_APNS, extraApns);
      take.accept(Attribute.EXTRA_BARRING, extraBarring);
      take.accept(Attribute.ROAMING, roaming);
      take.accept(Attribute.UPLINK, uplink);
      take.accept(Attribute.DOWNLINK, downlink);
      take.accept(Attribute.ICCID, iccid);
      if (status != null && status.isBlank()) {
        throw ApiException.invalid("--status must be active or stock");
      }
      take.accept(Attribute.STATUS, status);
      return given;
    }

    void send(AdminClient api, String method, String imsi, String... headers) throws IOException {
      Keys keys =
          keysFile == null
              ? new Keys(null, null, null)
              : Json.parse(Files.readAllBytes(keysFile), Keys.class);
      if (keysFile != null && keys.k == null) {
        throw ApiException.invalid("the keys file needs k, with op or opc");
      }
      // Picocli would read an empty word, as from an unset variable, as false.
      if (barred != null && !barred.matches("(?i)true|false")) {
        throw ApiException.invalid("--barred must be true or false");
      }
      var write =
          new SubscriberWrite(
                  null,
                  msisdn,
                  keys.k,
                  keys.op,
                  keys.opc,
                  amf,
                  sqn,
                  profile,
                  barred == null ? null : Boolean.valueOf(barred),
                  addresses == null ? null : byApn(addresses),
                  null)
              .with(attributes());
      AdminClient.Tagged<Written> written =
          api.callTagged(method, AdminClient.subscriberPath(imsi), write, Written.class, headers);
      say(
          "%s %s, now at version %d, with ETag %s"
              .formatted(
                  written.body().created() ? "Added" : "Changed",
                  written.body().imsi(),
                  written.body().version(),
                  written.etag()));
    }
  }

  @Command(name = "add", description = "Adds a subscriber that does not exist yet.")
  static final class Add extends Write {
    @Parameters(paramLabel = "IMSI")
    String imsi = "";

    @Override
    protected void run(AdminClient api) throws IOException {
      send(api, "PUT", imsi, "If-None-Match", "*");
    }
  }

  @Command(
      name = "set",
      description = "Changes the given fields: the bar, the keys, the number or the plan.")
  static final class Change extends Write {
    @Parameters(
        paramLabel = "IMSI",
        description = "An IMSI, an ICCID, or an MSISDN behind a plus sign.")
    String who = "";

    @Mixin IfMatch condition = new IfMatch();

    @Override
    protected void run(AdminClient api) throws IOException {
      send(api, "PATCH", imsiOf(api, who), condition.headers());
    }
  }

  @Command(
      name = "swap",
      description =
          "Moves the number, plan, bar and addresses to another SIM, and cancels the old one.")
  static final class SwapSim extends ApiCommand {
    @Parameters(
        index = "0",
        paramLabel = "OLD",
        description = "An IMSI, an ICCID, or an MSISDN behind a plus sign.")
    String from = "";

    @Parameters(
        index = "1",
        paramLabel = "NEW",
        description = "The IMSI or ICCID of a SIM that is stored without a number.")
    String to = "";

    @Override
    protected void run(AdminClient api) {
      String old = imsiOf(api, from);
      var swap = new Swap(imsiOf(api, to));
      if (from.startsWith("+") && old.equals(swap.to())) {
        old = swappingTo(api, from, old);
      }
      if (old == null) {
        say(swap.to() + " has " + from + " already");
        return;
      }
      api.call("POST", AdminClient.subscriberPath(old) + ":swap", swap, JsonNode.class);
      say("Swapped " + old + " to " + swap.to());
    }

    /** The number leads to the new SIM before the swap has ended. */
    private static @Nullable String swappingTo(AdminClient api, String number, String newImsi) {
      String path =
          "/v1/subscribers?status=swapping&numberPrefix=" + URLEncoder.encode(number, UTF_8);
      for (String cursor = ""; cursor != null; ) {
        SubscriberPage page = api.call("GET", path + cursor, null, SubscriberPage.class);
        for (SubscriberView sim : page.subscribers()) {
          if (TextNode.valueOf(newImsi).equals(sim.attributes().get(Attribute.SWAPPED_TO.field))) {
            return sim.imsi();
          }
        }
        cursor = page.next() == null ? null : "&cursor=" + page.next();
      }
      return null;
    }
  }

  @Command(
      name = "cancel",
      description = "Detaches a subscriber's phone. It may attach again, unless it is barred.")
  static final class Cancel extends ApiCommand {
    @Parameters(
        paramLabel = "IMSI",
        description = "An IMSI, an ICCID, or an MSISDN behind a plus sign.")
    String who = "";

    @Override
    protected void run(AdminClient api) {
      String imsi = imsiOf(api, who);
      List<String> mmes =
          api
              .call("POST", AdminClient.subscriberPath(imsi) + "/cancel", null, MmeList.class)
              .mmes()
              .stream()
              .map(MmeList.Mme::host)
              .toList();
      say(
          mmes.isEmpty()
              ? "No MME or AMF serves " + imsi
              : "Cancelling " + imsi + " at " + String.join(", ", mmes));
    }
  }

  @Command(name = "delete", description = "Deletes a subscriber. Its SQN is remembered.")
  static final class Delete extends ApiCommand {
    @Parameters(paramLabel = "IMSI")
    String imsi = "";

    @Mixin IfMatch condition = new IfMatch();

    @Override
    protected void run(AdminClient api) {
      api.call(
          "DELETE", AdminClient.subscriberPath(imsi), null, JsonNode.class, condition.headers());
      say("Deleted " + imsi);
    }
  }

  /** The IMSI itself, or that of an ICCID, or of the MSISDN behind a plus sign. */
  static String imsiOf(AdminClient api, String who) {
    if (who.matches("89\\d{16,18}[fF]*")) {
      return api.call("GET", "/v1/iccids/" + who, null, SubscriberView.class).imsi();
    }
    return who.startsWith("+")
        ? api.call("GET", numberPath(who), null, SubscriberView.class).imsi()
        : who;
  }

  private static String numberPath(String number) {
    return "/v1/numbers/" + Digits.unpack(Fields.msisdn(number));
  }

  static final class IfMatch {
    @Option(
        names = "--if-match",
        paramLabel = "ETAG",
        description = "Only if the subscriber still has this ETag, which 'show' prints.")
    @Nullable String etag;

    String[] headers() {
      return etag == null ? new String[0] : new String[] {"If-Match", etag};
    }
  }
}
