package io.kestrel.state.eps;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.protocol.ServiceCentre;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/** The centres that were waiting when a subscriber lost its number, until somebody has that. */
final class AwaitedNumbers {
  /** A number may never be given out again, so the oldest make room. */
  private static final int MAX_NUMBERS = 1024;

  record Awaited(long msisdn, List<ServiceCentre> centres) implements Encodable {
    static Awaited decode(Decoder in) {
      return new Awaited(in.getLong(), in.getAll(ServiceCentre::decode));
    }

    @Override
    public void encode(Encoder out) {
      out.putLong(msisdn).putAll(centres, out::put);
    }
  }

  private final SequencedMap<Long, Awaited> numbers = new LinkedHashMap<>();

  void add(Awaited number) {
    numbers.putLast(number.msisdn, number);
    if (numbers.size() > MAX_NUMBERS) {
      numbers.pollFirstEntry();
    }
  }

  List<ServiceCentre> remove(long msisdn) {
    Awaited number = numbers.isEmpty() ? null : numbers.remove(msisdn);
    return number == null ? List.of() : number.centres;
  }

  /** Returns how many places the host had. */
  int forget(long hostKey) {
    int places = 0;
    for (Awaited number : all()) {
      List<ServiceCentre> others =
          number.centres.stream().filter(centre -> centre.host().key() != hostKey).toList();
      places += number.centres.size() - others.size();
      numbers.compute(
          number.msisdn, (key, _) -> others.isEmpty() ? null : new Awaited(key, others));
    }
    return places;
  }

  List<Awaited> all() {
    return List.copyOf(numbers.values());
  }
}
