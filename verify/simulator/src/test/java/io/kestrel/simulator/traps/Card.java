package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.world.World.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.aka.Vector;
import io.kestrel.check.Freshness;
import io.kestrel.check.Range;
import io.kestrel.check.Sims;
import io.kestrel.check.TestSubscribers;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServingRequest;
import io.kestrel.protocol.SimStatus;
import io.kestrel.protocol.Subscriber;
import io.kestrel.simulator.traffic.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;

/**
 * A SIM that the checker does not watch, for stories in which its subscriber is lost or changed.
 */
final class Card {
  static final int INDEX = 50;
  static final long IMSI = TestSubscribers.packedImsi(INDEX);

  private final Story story;
  private final long keySeed;
  private final Sims sims;

  /** All cards have one IMSI. The seed picks the keys. */
  Card(Story story, long keySeed) {
    this.story = story;
    this.keySeed = keySeed;
    sims = new Sims(new Range(0, INDEX + 1), keySeed, Sims.NO_AGE_LIMIT);
  }

  /** Stores this card's keys through site A. */
  Card put(long usedSeq) {
    assertThat(write(usedSeq)).isInstanceOf(Answer.Stored.class);
    return this;
  }

  /** The same while a site may lack the keys, so that they are stored but not acknowledged. */
  Card putUnconfirmed(long usedSeq) {
    int before = version();
    write(usedSeq);
    assertThat(version()).isGreaterThan(before);
    return this;
  }

  Answer write(long usedSeq) {
    return write(subscriber(usedSeq));
  }

  Card putWithProfile(String profile) {
    assertThat(write(subscriber(0, profile))).isInstanceOf(Answer.Stored.class);
    return this;
  }

  void putInStock() {
    Subscriber sold = subscriber(0);
    write(sold.becoming(SimStatus.STOCK, Digits.NONE).withKeys(sold.keys()));
  }

  boolean isRefusedWith(int site, Refusal refusal) {
    var air = new Request.Authenticate(IMSI, 1, TestSubscribers.PLMN, 1, 0, new byte[0]);
    return call(site, air, refusal::matches);
  }

  private Subscriber subscriber(long usedSeq) {
    return subscriber(usedSeq, "default");
  }

  private Subscriber subscriber(long usedSeq, String profile) {
    byte[] keys = new TestSubscribers(keySeed).keys(INDEX);
    return new Subscriber(IMSI, Digits.NONE, keys, 0x8000, usedSeq, profile, false, List.of());
  }

  private Answer write(Subscriber subscriber) {
    return call(A, new Provision.Put(subscriber, version()), answer -> answer);
  }

  /** The checker expects no subscriber but its own at the end. */
  void delete() {
    story.heal();
    story.succeed(story.operator.call(A, new Provision.Delete(IMSI, version())));
  }

  /** Sends a write, and does not wait for its answer. */
  Reply beginWrite(long usedSeq) {
    return story.operator.call(A, new Provision.Put(subscriber(usedSeq), version()));
  }

  Reply beginWrite(String profile) {
    return story.operator.call(A, new Provision.Put(subscriber(0, profile), version()));
  }

  /** Sends a deletion, and does not wait for its answer. */
  Reply beginDeletion() {
    return story.operator.call(A, new Provision.Delete(IMSI, version()));
  }

  boolean isStored() {
    return call(A, new Provision.Get(IMSI, true), answer -> answer) instanceof Answer.Found;
  }

  /** What a backup of site A alone would get. */
  Answer readLocally() {
    return call(A, new Provision.Get(IMSI, false), answer -> answer);
  }

  /** What an SRR would be told. */
  Answer route() {
    return call(A, new Request.RouteSms(IMSI, Digits.NONE, List.of(), false), answer -> answer);
  }

  void advance(long seqs) {
    sims.advance(INDEX, seqs);
  }

  boolean accepts(long sqn) {
    return sims.challenge(INDEX, sqn) == Freshness.FRESH;
  }

  /** The SQNs of an answer, which has none if it is a refusal. Other keys give {@code FORGED}. */
  List<Long> fetch(int site, int vectors) {
    return fetchAs(1 + site, site, vectors);
  }

  List<Long> fetchAs(long mme, int site, int vectors) {
    return ask(mme, site, vectors, new byte[0]);
  }

  /** Whether an AAA server gets a vector. */
  boolean fetchesForWifi(String server, int site) {
    var sender = new ServingRequest.Sender(new Host(server, "epc"), 0, false);
    var eap = new ServingRequest.Eap(sender, "", false, true);
    return call(site, new Request.Authenticate(IMSI, 1, new byte[0], eap), answer -> answer)
        instanceof Answer.Vectors;
  }

  /** Sends this many AIRs at once, and returns how many got their vectors. */
  long fetchAtOnce(int site, int airs, int vectors) {
    var air = new Request.Authenticate(IMSI, 1, TestSubscribers.PLMN, vectors, 0, new byte[0]);
    List<Boolean> served = new ArrayList<>();
    for (int i = 0; i < airs; i++) {
      story
          .agent(site)
          .administer(
              (client, done) -> client.call(air, client.nowNanos(), done),
              answer -> served.add(answer instanceof Answer.Vectors));
    }
    story.world.runUntil(() -> served.size() == airs, 5 * SECOND);
    return served.stream().filter(Boolean::booleanValue).count();
  }

  List<Long> resynchronise(int site, int vectors) {
    return ask(1 + site, site, vectors, sims.resynchronisation(INDEX, new byte[Vector.BYTES], 0));
  }

  /** Authenticates with at most one resynchronisation, and returns the SQNs that are left. */
  List<Long> attach(int site) {
    List<Long> sqns = fetch(site, 3);
    assertThat(sqns).as("the first answer").isNotEmpty();
    if (!accepts(sqns.getFirst())) {
      sqns = resynchronise(site, 3);
      assertThat(!sqns.isEmpty() && accepts(sqns.getFirst())).as("the second passes").isTrue();
    }
    return sqns.subList(1, sqns.size());
  }

  int version() {
    return call(
        A,
        new Provision.Get(IMSI, true),
        answer ->
            answer instanceof Answer.Found found
                ? found.state().version()
                : ((Answer.Missing) answer).version());
  }

  private List<Long> ask(long mme, int site, int vectors, byte[] auts) {
    var air = new Request.Authenticate(IMSI, mme, TestSubscribers.PLMN, vectors, 0, auts);
    return call(site, air, this::sqnsOf);
  }

  private List<Long> sqnsOf(Answer answer) {
    List<Long> sqns = new ArrayList<>();
    if (answer
        instanceof
        Answer.Vectors(byte[] bytes, int offset, int length, int _, int _, int _, long _)) {
      for (int at = offset; at < offset + length; at += Vector.BYTES) {
        sqns.add(sims.verify(INDEX, TestSubscribers.PLMN, bytes, at));
      }
    }
    return sqns;
  }

  /** An answer is valid only while it is being given. */
  private <T> T call(int site, Request request, Function<Answer, T> reader) {
    var result = new AtomicReference<T>();
    story
        .agent(site)
        .administer(
            (client, done) -> client.call(request, client.nowNanos(), done),
            answer -> result.set(reader.apply(answer)));
    story.world.runUntil(() -> result.get() != null, 5 * SECOND);
    return requireNonNull(result.get());
  }
}
