package io.kestrel.node.context;

import io.kestrel.codec.Bulkhead;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Invariant;
import io.kestrel.codec.Link;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.ReplyHead;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Writes a shard's replies into its links to agents. A <i>caller</i> is the number of such a link,
 * so a call that waits needs no object. The reply to a caller whose link has closed is dropped.
 *
 * <pre>
 * caller: how many links have had its place 16 | place 16
 * </pre>
 */
public final class Replies {
  private static final int PLACES = 1 << Short.SIZE;
  private static final int SMALL_BYTES = 1024;

  private final IdentityHashMap<Link, Integer> callersByLink = new IdentityHashMap<>();
  private final Bulkhead bulkhead;
  private final Encoder dropped = new Encoder();
  private LongUnaryOperator successors = _ -> Digits.NONE;

  // By place.
  private @Nullable Link[] links = {};
  private int[] callers = {};

  // A link's calls come in runs.
  private @Nullable Link lastLink;
  private int lastCaller;

  // The reply that has begun.
  private @Nullable Link link;
  private Encoder out = dropped;
  private int answerStart;

  Replies(Bulkhead bulkhead) {
    this.bulkhead = bulkhead;
  }

  /** Says where to find the new SIM of an IMSI that is in a swap. */
  public void setSuccessors(LongUnaryOperator byImsi) {
    successors = byImsi;
  }

  public void onOpen(Link opened) {
    int place = Arrays.asList(links).indexOf(null);
    if (place < 0) {
      place = links.length;
      Invariant.check(place < PLACES, "each link to an agent has a number");
      links = Arrays.copyOf(links, place + 1);
      callers = Arrays.copyOf(callers, place + 1);
      callers[place] = place;
    }
    links[place] = opened;
    callers[place] += PLACES;
    callersByLink.put(opened, callers[place]);
  }

  public void onClose(Link closed) {
    Integer caller = callersByLink.remove(closed);
    if (caller != null) {
      links[caller & PLACES - 1] = null;
    }
    lastLink = null;
  }

  /** For a link that is open. */
  @SuppressWarnings("ReferenceEquality")
  public int callerOf(Link open) {
    if (open != lastLink) {
      lastCaller = Objects.requireNonNull(callersByLink.get(open));
      lastLink = open;
    }
    return lastCaller;
  }

  /** Null once it has closed. */
  public @Nullable Link linkOf(int caller) {
    int place = caller & PLACES - 1;
    return callers[place] == caller ? links[place] : null;
  }

  /** The caller appends an answer, and sends nothing else until {@link #end}. */
  public Encoder begin(int caller, long callId) {
    link = linkOf(caller);
    if (link == null) {
      dropped.clear();
    }
    out = ReplyHead.put(link == null ? dropped : link.begin(), callId);
    answerStart = out.size();
    return out;
  }

  /** Ends vectors or a registration, which are spared the look for a swap. */
  public void end() {
    end(Digits.NONE);
  }

  /** Ends the answer to a request with this key, or with {@link Digits#NONE}. */
  public void end(long key) {
    if (link == null) {
      return;
    }
    // A large answer is withheld rather than close a link, which carries others' calls too.
    if (out.size() - answerStart > SMALL_BYTES && link.isNearlyClosed()) {
      out.truncate(answerStart);
      out.put(Refusal.FATE_UNKNOWN.answer());
    }
    if (key != Digits.NONE) {
      ReplyHead.putSuccessor(out, successors.applyAsLong(key));
    }
    link.end(out);
  }

  public void send(int caller, long callId, long key, Answer answer) {
    answer.encode(begin(caller, callId));
    end(
        answer instanceof Answer.Vectors || answer instanceof Answer.Registered
            ? Digits.NONE
            : key);
  }

  /** For code that may make objects. */
  public Consumer<Answer> to(int caller, long callId, long key) {
    return answer -> {
      try {
        send(caller, callId, key, answer);
      } catch (RuntimeException | StackOverflowError fault) {
        bulkhead.contain(fault, "a reply has failed");
        send(caller, callId, Digits.NONE, Refusal.FATE_UNKNOWN.answer());
      }
    };
  }
}
