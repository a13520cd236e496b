package io.kestrel.state.eps;

import static io.kestrel.state.eps.Phones.FIRST;
import static io.kestrel.state.eps.Phones.SECOND;
import static io.kestrel.state.eps.Phones.imsi;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Feed;
import io.kestrel.protocol.FeedPosition;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.Visit;
import io.kestrel.state.entry.Command;
import io.kestrel.state.table.Journal;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class OvertakenUlrFeedTest implements Journal.Clock {
  private final Phones phones = new Phones();

  @ParameterizedTest
  @EnumSource(names = {"DEVICES", "REGISTRATIONS"})
  void noEventTakesAReaderBackToItsMme(Feed.Scope scope) {
    phones.add(1);
    phones.register(1, SECOND, 0);
    FeedPosition before = read(scope, FeedPosition.NOW, 2).next();
    long visit = Visit.of(1_800_000_000_000L, Digits.pack("00101"), 1004);
    var ulr =
        new Request.UpdateLocation(
            imsi(1),
            new ServingNode(FIRST, Digits.NONE),
            -1,
            2,
            false,
            0,
            0,
            Digits.pack("35999999999999"),
            visit);
    assertThat(phones.apply(new Command.Overtaken(0, ulr))).isEqualTo(Answer.DONE);

    assertThat(new String(read(scope, before, 3).records(), ISO_8859_1))
        .doesNotContain(FIRST.name());
  }

  @Override
  public long nowNanos() {
    return 0;
  }

  @Override
  public boolean isPrompt() {
    return true;
  }

  private Feed.Changes read(Feed.Scope scope, FeedPosition from, long index) {
    var read = new Feed.Read(0, scope, from);
    phones.state().eps.watch(read, index, 256 << 10, this);
    return new FeedPage(
            phones.state().eps,
            read,
            new FeedPage.Size(1000, 10),
            index,
            0,
            _ -> {
              throw new AssertionError("this is no backup");
            })
        .build(1);
  }
}
