# Trunks

## Problem

Every agent thread had a socket to every shard, and every shard to every other. With N nodes a site of s threads, a thread wrote to 2·s·(N − 1) sockets in its own site each turn, so batches shrank to one message.
Heartbeats grew the same way. By arithmetic, an idle node of 4 shards in sites of 16 sent 68,000 packets a second.

A bare echo showed what our virtual machines' network can take. Between two machines, 20,000 packets a second had a p99 of 5 ms. Among 16 that all talk to each other, 8,000 had 7 to 10 ms, and 20,000 had 40 to 49 ms.

## Options

| Option | Verdict |
|---|---|
| Only pace the writes | Not tried. At 3,000 writes a second, a thread with 120 sockets comes round every 40 ms, and an attach makes four such hops. |
| A trunk for each thread and peer | Built first. One end of a link passes through another thread. |
| **A trunk for every four threads** | Kept. Both ends may pass through another thread. Twin shards, which carry the log, keep a trunk of their own. |
| Choose the number from the cluster's size | No. Adding a node would then redial trunks that are in use. |

Two sites of 16 nodes with 2 shards each, and a generator on each node's machine. One run each, on different machines. The waits are those of the worst generator.

| | A node's packets a second: idle, with three sites | Loaded | On time at 10 to 12 times the peak | At 20 times | AIR p50, ms |
|---|---|---|---|---|---|
| A trunk for each thread; 0.2 ms a write | 18,000 | 24,000 | 34% | 20% | 22 to 23 |
| For every four; 0.3 ms a write; fewer pulses | 10,400 | 12,500 | 84% | 70% | 17 to 18 |

The second row's three changes were made together. The old links were not run at this size.

## What follows from sharing

- **Links on a trunk close together.** No core closes a link, so that happens only for a malformed message or a broken connection. In return there is no protocol for opening one: the hello lists them.
- **The dialler chooses the links, and the other end answers with those that it can serve.** Neither needs the other's formula, and a cluster file may be ahead of a process that has yet to restart.
- **Calls, the shards' traffic and the admin API have separate trunks,** or a transfer or a backup would fill the queue and make calls fail as busy.
- **A thread that hangs stops its trunks** once 256 KiB wait for it, and so silences links of other threads. The watchdog ends such a process anyway.

## Left

An idle node's 10,000 packets are heartbeats and their acknowledgements. A trunk's cores send theirs at different moments, so they do not share a packet. Sending them on a common beat should leave about a third.
It changes the cores' timers, and was not tried.
