# What the border learns, all agents know

**Problem.** Where names and settings say nothing, the border goes by the traffic. Each process [learnt for itself](bugs/partner-rights-are-learnt-at-one-agent.md), so two agents judged one partner differently.

| Option | Why it lost or won (by reasoning: only the last was built) |
|---|---|
| The agent that carries a ULR for another learns from it too | The HSS's CLR may come by a third agent, and a restart forgets it. |
| Demand `plmns` for every such partner | A hub's list cannot say whose each network is. |
| Store it in the log | It would outlive a restart of all agents, but needs a new entry, and a site that is cut off could learn nothing. |
| The agents tell each other | Chosen. |

A fact has a kind, a key, a version and a name, and the higher version wins. News goes to every agent thread in reach, ahead of the request that brought it. The first threads of two processes exchange all facts when they meet, and each minute.
The same table holds the relay that owns a nameless host, and which peers have acted as relays. Each kind holds 65,536 facts, and none expires.
