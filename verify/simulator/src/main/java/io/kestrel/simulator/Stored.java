package io.kestrel.simulator;

import static io.kestrel.codec.Endpoint.SITES;

import io.kestrel.check.TestSubscribers;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.SubscriberState;
import io.kestrel.simulator.model.Attachment;
import io.kestrel.simulator.model.Entitlement;
import io.kestrel.simulator.model.Line;
import io.kestrel.simulator.traffic.Mme;
import io.kestrel.simulator.traffic.Violation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The records of a quiet cluster. The three sites must hold the same, and each number must lead to
 * its one subscriber.
 */
final class Stored {
  private final Simulation simulation;
  private final Map<Integer, SubscriberState> records = new HashMap<>();
  private final List<List<Item>> catalogues = new ArrayList<>();

  Stored(Simulation simulation) {
    this.simulation = simulation;
    List<List<String>> sites = new ArrayList<>();
    for (int site = 0; site < SITES; site++) {
      sites.add(read(site));
    }
    if (sites.stream().distinct().count() > 1) {
      throw new Violation("AGREEMENT the sites differ: " + sites);
    }
    for (int partition = 0; partition < partitions(); partition++) {
      catalogues.add(ask(0, new Provision.GetItems(partition), Answer.Items.class).items());
    }
  }

  @Nullable SubscriberState record(int subscriber) {
    return records.get(subscriber);
  }

  Collection<SubscriberState> all() {
    return records.values();
  }

  Attachment attachment(int subscriber) {
    SubscriberState state = record(subscriber);
    if (state == null || state.servingNode().isEmpty()) {
      return Attachment.NONE;
    }
    var node = state.servingNode().getFirst();
    return new Attachment(
        Mme.numberOf(node.host().name()), node.smsNumber() != Digits.NONE, state.purged(), false);
  }

  /** That of the subscriber's partition. */
  List<Item> catalogue(int subscriber) {
    return catalogues.get(
        simulation.cluster().topology().partitionOf(TestSubscribers.packedImsi(subscriber)));
  }

  @Nullable Profile profile(int subscriber) {
    SubscriberState state = record(subscriber);
    return state == null
        ? null
        : new Entitlement(catalogue(subscriber), Line.of(state.subscriber())).atHome();
  }

  private List<String> read(int site) {
    List<String> lines = new ArrayList<>();
    Set<Long> numbers = new HashSet<>();
    for (int partition = 0; partition < partitions(); partition++) {
      for (SubscriberState state : scan(site, partition)) {
        Line line = Line.of(state.subscriber());
        if (line.msisdn() != Digits.NONE && !numbers.add(line.msisdn())) {
          throw new Violation("AGREEMENT two subscribers have " + Digits.unpack(line.msisdn()));
        }
        if (line.msisdn() != Digits.NONE
            && ask(site, new Request.FindNumber(line.msisdn(), false), Answer.Claim.class).imsi()
                != state.subscriber().imsi()) {
          throw new Violation("AGREEMENT nobody is found by " + Digits.unpack(line.msisdn()));
        }
        records.put(TestSubscribers.ofPackedImsi(state.subscriber().imsi()), state);
        lines.add(
            List.of(
                    state.subscriber(),
                    line,
                    state.version(),
                    state.servingNode(),
                    state.purged(),
                    state.waitingCentres())
                .toString());
      }
    }
    return lines;
  }

  private List<SubscriberState> scan(int site, int partition) {
    List<SubscriberState> found = new ArrayList<>();
    for (int row = 0; row >= 0; ) {
      var scan = new Provision.Scan(partition, row, Provision.Scan.MAX_ROWS, false, true);
      Answer.Page page = ask(site, scan, Answer.Page.class);
      found.addAll(page.subscribers());
      row = page.nextRow();
    }
    return found;
  }

  private int partitions() {
    return simulation.cluster().topology().partitions();
  }

  private <A extends Answer> A ask(int site, Request request, Class<A> kind) {
    List<Answer> answers = new ArrayList<>();
    simulation
        .cluster()
        .firstAgent(site)
        .administer((client, done) -> client.callSite(site, request, done), answers::add);
    if (!simulation.world().runUntil(() -> !answers.isEmpty(), Mme.PATIENT_NANOS)
        || !kind.isInstance(answers.getFirst())) {
      throw new Violation("PROGRESS site " + site + " answered " + request + " with " + answers);
    }
    return kind.cast(answers.getFirst());
  }
}
