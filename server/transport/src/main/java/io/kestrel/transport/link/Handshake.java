package io.kestrel.transport.link;

import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Level;
import io.kestrel.codec.MalformedException;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One end's part in the exchange of hellos. */
final class Handshake {
  static final String STRANGER = "it is not in the cluster file";
  static final String REPLACED = "it runs on a host that has been replaced; stop it";

  /** Null if the other end dialled. */
  final @Nullable Dialler dialler;

  private final Endpoint self;
  private final LinkSettings settings;
  private final Predicate<Endpoint> isLocal;
  private @Nullable Hello ours;
  private boolean widens;

  private Handshake(
      Endpoint self,
      LinkSettings settings,
      Predicate<Endpoint> isLocal,
      @Nullable Dialler dialler,
      @Nullable Hello ours) {
    this.self = self;
    this.settings = settings;
    this.isLocal = isLocal;
    this.dialler = dialler;
    this.ours = ours;
    widens = ours != null && ours.links().isEmpty();
  }

  static Handshake dialling(Dialler dialler, Hello ours, LinkSettings settings) {
    return new Handshake(ours.from(), settings, _ -> true, dialler, ours);
  }

  static Handshake accepting(Endpoint self, LinkSettings settings, Predicate<Endpoint> isLocal) {
    return new Handshake(self, settings, isLocal, null, null);
  }

  /** Null until a caller has said who it is. */
  @Nullable Hello ours() {
    return ours;
  }

  /** Whether the connection is known to be a further one, for a trunk that is open. */
  boolean widens() {
    return widens;
  }

  /** Takes on the links whose cores run here. A cluster file can be ahead of the process. */
  Hello answer(Hello theirs, Level oldest) {
    widens = theirs.maxVersion() >= Level.OLDEST.number() && theirs.links().isEmpty();
    List<TrunkPlan.Ends> links =
        theirs.links().stream().filter(ends -> isLocal.test(ends.accepting())).toList();
    ours = Hello.of(self, theirs.from(), settings, oldest, theirs.trunk(), links);
    return ours;
  }

  /** Throws unless the hellos agree. Returns the links of a new trunk, or none for an open one. */
  List<TrunkPlan.Ends> conclude(Hello sent, Hello theirs) {
    sent.requireMatch(theirs);
    require(settings.isMember().test(theirs.from()), STRANGER);
    require(!settings.isReplaced(theirs), REPLACED);
    if (theirs.peerReplacements() > sent.replacements()) {
      settings.onReplaced().run();
      throw new MalformedException("its cluster file says that this host has been replaced");
    }
    require(
        theirs.knowsPeer(),
        "its cluster file does not list " + self.commonName() + "; give both the same file");
    List<TrunkPlan.Ends> asked = (dialler == null ? theirs : sent).links();
    List<TrunkPlan.Ends> agreed = (dialler == null ? sent : theirs).links();
    require(
        asked.isEmpty() || !agreed.isEmpty(),
        "the cluster file has threads that do not run; restart the node whose entry has changed");
    require(asked.containsAll(agreed), "it offers links that were not asked for");
    Endpoint caller = (dialler == null ? theirs : sent).from();
    for (TrunkPlan.Ends ends : agreed) {
      require(
          mayStandFor(caller, ends.dialling())
              && (isShard(ends.dialling()) || isShard(ends.accepting())),
          "it may not link " + ends.dialling().commonName());
    }
    return agreed;
  }

  /** A node stands for the agent inside it too. */
  private static boolean mayStandFor(Endpoint caller, Endpoint core) {
    return caller.site() == core.site()
        && caller.process() == core.process()
        && (isShard(caller) || !isShard(core));
  }

  private static boolean isShard(Endpoint core) {
    return core.role() == Endpoint.Role.NODE;
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new MalformedException(otherwise);
    }
  }
}
