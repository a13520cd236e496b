package io.kestrel.node.link;

import io.kestrel.codec.Link;
import io.kestrel.protocol.Contact;
import io.kestrel.protocol.ParcelQueues;
import io.kestrel.protocol.ToAgent;
import io.kestrel.protocol.ToNode;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;

/** Passes parcels between the agents that have joined, and tells each which others it hears. */
final class Junction {
  private static final class Member {
    final Link link;
    final long number;
    final Contact contact;
    ToAgent.Present.State state = ToAgent.Present.State.HEARD;

    Member(Link link, long number, Contact contact) {
      this.link = link;
      this.number = number;
      this.contact = contact;
    }

    ToAgent.Present presence() {
      return new ToAgent.Present(link.peer(), number, state);
    }
  }

  private final Long2ObjectHashMap<Member> byNumber = new Long2ObjectHashMap<>();
  private final ParcelQueues queues = new ParcelQueues();
  private final List<Member> members = new ArrayList<>();

  void join(Link link, long number, Contact contact) {
    var member = new Member(link, number, contact);
    if (byNumber.putIfAbsent(number, member) == null) {
      members.forEach(other -> link.send(other.presence()));
      members.add(member);
      announce(member, member.state);
    }
  }

  void leave(long number) {
    Member member = byNumber.remove(number);
    if (member != null) {
      members.remove(member);
      queues.onClose(member.link);
      announce(member, ToAgent.Present.State.GONE);
    }
  }

  void pass(Link from, long number, ToNode.Pass pass) {
    Member to = byNumber.get(pass.to());
    if (to != null && queues.hasRoom(to.link, pass.newWork())) {
      queues.send(to.link, new ToAgent.Passed(number, false, pass.parcel()), pass.parcel().length);
    } else if (pass.newWork() && queues.hasRoom(from, false)) {
      queues.send(from, new ToAgent.Passed(pass.to(), true, pass.parcel()), pass.parcel().length);
    }
  }

  void endTurn() {
    queues.endTurn();
  }

  void review() {
    for (Member member : members) {
      var state =
          member.contact.isHeard() ? ToAgent.Present.State.HEARD : ToAgent.Present.State.SILENT;
      if (state != member.state) {
        announce(member, state);
      }
    }
  }

  private void announce(Member member, ToAgent.Present.State state) {
    member.state = state;
    members.forEach(other -> other.link.send(member.presence()));
  }
}
