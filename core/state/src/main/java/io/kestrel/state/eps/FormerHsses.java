package io.kestrel.state.eps;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Host;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/** The names in which routed ULRs were answered. Any agent's Reset needs them all. */
final class FormerHsses {
  private static final int MAX_NAMES = 256;

  private final SequencedMap<Long, Host> names = new LinkedHashMap<>();

  Answer add(List<Host> more) {
    for (Host name : more) {
      names.putLast(name.key(), name);
      if (names.size() > MAX_NAMES) {
        names.pollFirstEntry();
      }
    }
    return new Answer.Mmes(List.copyOf(names.values()));
  }

  void save(Encoder out) {
    out.putAll(names.values(), out::put);
  }

  void load(Decoder in) {
    add(in.getAll(Host::decode));
  }
}
