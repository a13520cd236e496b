# SCTP

## Problem

TS 29.272 7.1.5 requires SCTP, and ours had never run: the kernels that we test on are built without it. Reading it showed four
faults. A reset was a graceful close, so a stale CLR could still arrive. The CEA named one arbitrary address. Two threads switched
reading on and off, so a stale "off" could come last. And we never dialled.

## Where the sockets live

- On the reactor, by giving Netty's epoll channel the descriptor of an SCTP socket. This would need no second thread. But that channel
  gathers writes, and one write is one SCTP message, where peers expect one Diameter message in each. SCTP also lacks the ioctl by which
  TCP tells what is undelivered. Not built.
- On Netty's NIO channel for SCTP, with a thread of its own and a bridge to the reactor. Kept. Each message is copied and changes
  threads once each way. We have no machine on which to time it.

## How late a message can be

Linux retransmits after 1 to 60 s, ten times, so a message can arrive minutes late. The agent resets a connection after 8 s, but not
while it is paused. Neither the JDK nor Netty offers SCTP's timers. The choices were to tell operators to set three sysctls, or to
call `setsockopt` on the JDK's descriptor, which needs `--add-exports java.base/sun.nio.ch`. We chose the call, since a default must
be safe. The timeout is 0.5 to 1 s, with seven retransmissions. With both of a peer's addresses dead, the kernel aborted after 4.6 s.
That is earlier than the 7.5 s that we had worked out for one path. We suppose that the two paths' timers run side by side and add to one count.

## Testing

The guest is Debian's kernel under QEMU's emulation, with this machine's files mounted over 9p. It boots in 5 s. The tests of bare
associations passed in it at once. A lab did not.

| Try | Result |
|---|---|
| Seven processes on 4 emulated cores | The lab gave up on its WAN process after 60 s. |
| Four processes on 8 | The same. `hss lab status` took 34 s there, against 1.5 s outside. `-Xint` took 37 s, and no bytecode verification 30 s. |
| A longer limit for the start, and a round trip of 400 ms | No result in 13 minutes. Links have fixed timers of 0.2 to 2 s, which we suspect. |
| `-icount`, which derives the guest's time from its instructions | Not tried: it allows only one emulated core at a time. |
| `tsc_early_khz=30000000`, which tells the kernel of a 30 GHz processor | Its clock runs eleven times slow. The lab served with its usual timers, even when the guest got less than one core. Kept. |

CI does not build the guest. It would add minutes, and a 70 MB kernel to fetch. The bridge's logic also runs over TCP there.

`SctpTest#peers` had passed only when its guest was started by hand, and no failure of it had been recorded. From Maven, with the documented command, both
guests passed unchanged: 3 and 9 checks, in 32 minutes at a load average near 100, where QEMU got half a core. Half of that was the start of five JVMs.
The slow clock is what lets it pass there. A run that is cut short looks like a hang, since the logs stay empty for the first ten minutes.
