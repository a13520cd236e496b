# The commands' loads ignored the JVM's proxy settings

**Found by** a reading of the fix for [abandoned writes](abandoned-write-goes-on.md), whose regression it was.

**How it showed.** With `https.proxyHost` set, every call of `hss import` and `hss restore` went through the proxy but the load itself, which dialled the agent.

**Cause.** A load must end with a reset, and the JDK's HTTP clients cannot set `SO_LINGER`. So loads had an HTTP client of our own, which knew no proxy.

**Fix.** All of `AdminClient`'s calls use Apache HttpClient 5, with `SO_LINGER` 0 and with its retries and redirects off. The package `io.kestrel.api.http` makes its calls block.
Its logger is off, since at `DEBUG` it prints what it sends. Through a proxy, the reset reaches only the proxy.

**Options that lost,** by a reading of the library's source. Its blocking client cannot read while it writes, so an agent that answers and reads no further would hang it.
Its adapter from blocking to asynchronous calls is marked experimental, and does not wake a blocked reader or writer when the connection fails.

**Traps.** The old and the new client were run against one mock server, with and without TLS.

- When the mock answered 503 in the middle of a load and closed at once, the library lost the answer in 17 of 200 loads, and the old client in none: a write failed first. `LastRead` reads once more, and then none of 1,200 was lost.
- By its source, cancelling a call can miss a connection that has just been made. So `Exchange` discards the connection itself.
- It hands on a proxy's refusal of the tunnel as if it were the agent's answer.

**Cost.** Three more jars, all under Apache-2.0. A command starts more slowly: 2.9 to 4.8 s of CPU against 2.7 to 3.7 s, in four runs each on an overloaded machine.
The words in brackets in "no answer from the admin API" differ for some failures. The JDK's client repeated a GET that met a connection just as the agent closed it, and this one does not.
An idle connection is used again for only 10 s, where the agent keeps it for two minutes.

**Test.** `AdminClientTest.aLoadGoesThroughTheJvmsProxy`, seen to fail first, and `anAnswerThatAResetFollowsIsNotLost`, which fails without `LastRead`.
