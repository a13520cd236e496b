package io.kestrel.state.eps;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.protocol.Host;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The MMEs that the operator has declared gone. Phones that never attach again go on naming them,
 * but no Reset need reach them.
 */
final class RetiredMmes {
  private final Set<Long> hostKeys = new TreeSet<>();

  /** Spares each ULR the set's own two objects. */
  private boolean everAny;

  /** Keeps only those that rows still name, which bounds them. */
  void add(long hostKey, Stream<Host> named) {
    everAny = true;
    hostKeys.add(hostKey);
    hostKeys.retainAll(named.map(Host::key).collect(Collectors.toSet()));
  }

  void onRegistration(Host mme) {
    if (everAny) {
      hostKeys.remove(mme.key());
    }
  }

  boolean has(Host mme) {
    return hostKeys.contains(mme.key());
  }

  void save(Encoder out) {
    out.putAll(hostKeys, out::putLong);
  }

  void load(Decoder in) {
    everAny |= hostKeys.addAll(in.getAll(Decoder::getLong));
  }
}
