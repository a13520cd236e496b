package io.kestrel.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Decoder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TicketsTest {
  private record Expected(int number, byte[] note, long bornNanos) {}

  private final Random random = new Random(1);
  private final Tickets tickets = new Tickets();

  @Test
  void ticketsOfAnySizeComeBackAsTheyWereAndFreeTheirPages() {
    var queue = new TicketQueue();
    List<Expected> model = new ArrayList<>();
    for (long step = 0; step < 30_000; step++) {
      if (model.isEmpty() || random.nextInt(100) < (step < 15_000 ? 55 : 45)) {
        byte[] note = draft();
        if (random.nextInt(20) > 0) { // The rest are abandoned.
          int number = tickets.issue(note, step, 0).number();
          queue.add(number);
          model.add(new Expected(number, note, step));
        }
      } else {
        int place = random.nextInt(10) == 0 ? random.nextInt(model.size()) : 0;
        end(queue.remove(place), model.remove(place));
      }
    }
    model.forEach(expected -> end(queue.remove(0), expected));
    assertThat(queue.isEmpty()).isTrue();
    assertThat(tickets.pagesInUse()).isOne();
  }

  @Test
  void pagesAreUsedAgainAfterABurst() {
    IntStream.range(0, 100_000).map(_ -> issue()).boxed().toList().forEach(tickets::release);
    var arrays = Collections.newSetFromMap(new IdentityHashMap<>());
    for (int i = 0; i < 100_000; i++) {
      int number = issue();
      arrays.add(tickets.view(number, tickets.held).note().array());
      tickets.release(number);
    }
    assertThat(arrays.size()).isLessThanOrEqualTo(3);
  }

  private int issue() {
    tickets.draft();
    return tickets.issue(this, 0, 0).number();
  }

  private byte[] draft() {
    byte[] note = new byte[random.nextInt(random.nextInt(200) == 0 ? 100_000 : 100)];
    random.nextBytes(note);
    var out = tickets.draft();
    tickets.beginNote();
    out.putRaw(note, 0, note.length);
    return note;
  }

  private void end(int number, Expected expected) {
    assertThat(number).isEqualTo(expected.number);
    assertThat(tickets.listener(number)).isSameAs(expected.note);
    Ticket ticket = tickets.view(number, new Ticket());
    Decoder note = ticket.note();
    assertThat(note.getRaw(note.remaining())).isEqualTo(expected.note);
    assertThat(ticket.bornNanos()).isEqualTo(expected.bornNanos);
    tickets.release(number);
  }
}
