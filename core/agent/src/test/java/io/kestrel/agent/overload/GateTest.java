package io.kestrel.agent.overload;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.agent.settings.Limits;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.protocol.Timings;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GateTest {
  private static final int WINDOW = 1000;

  @ParameterizedTest
  @CsvSource({"5, 16", "50, 9", "200, 4"})
  void theMoreSendersWaitTheFewerCallsOfEachStartInARow(int senders, int row) {
    List<Long> started = new ArrayList<>();
    var room = new Room(0);
    var gate =
        new Gate(
            0,
            RequestClass.AUTHENTICATION,
            room,
            null,
            Timings.DEFAULT,
            Limits.DEFAULT,
            (connection, _, _) -> started.add(connection));
    byte[] air =
        new MessageWriter().beginRequest(Command.AUTHENTICATION_INFORMATION, 0, 0).end().toBytes();
    for (int connection = 0; connection < senders; connection++) {
      var sender = new Sender(connection, 0);
      for (int i = 0; i < 100; i++) {
        gate.offer(sender, new Message().wrap(air, 0), new Arrival(), 10, null);
      }
    }
    room.beginTurn(0, WINDOW, WINDOW);
    gate.review(0);
    while (gate.startNext(0)) {}
    for (int i = 0; i < senders * row; i++) {
      assertThat(started.get(i)).isEqualTo(i / row);
    }
  }
}
