# The pace of IDRs and Resets

These runs timed [the pacing](../docs/development/diameter.md#pacing) with separate agents, before [cancels were ordered by evidence](cancels-by-evidence.md).
The half-second wait that they show has since gone.

Measured on a lab with 108,575 subscribers attached at 200 MMEs, each connected to all three agents. The lab and the load
shared 6 cores of an AMD EPYC virtual machine. Each row has three runs.

| | Sent | A second | Took | p99 of AIR; ULR | p99.9 of ULR |
|---|---|---|---|---|---|
| A change to the default profile | 108,563 to 108,569 IDRs | 9,770 to 9,990, until the last partitions end | 12 to 14 s | 2.7 to 2.8 ms; 67 ms | 272 to 442 ms |
| `hss reset --gap 100ms` | 600 RSRs | 9 to 10 | 62 s | 2.3 to 2.4 ms; 67 ms | 69 ms |

The slow ULRs came in the first seconds of the change. A ULR waited up to half a second if its MME had just had an IDR for
that subscriber. The load's MMEs do not register their phones again after a Reset, so that cost is not in these figures.

```sh
bin/hss lab up --dir LAB --subscribers 300000 --partitions 256 --shards 1 --agent-threads 1
bin/hss load --dir LAB --air 5000 --ulr 5000 --srr 0 --warm-up 5 --seconds 60 --threads 1    # attaches them
bin/hss load --dir LAB --air 1000 --ulr 400 --srr 200 --warm-up 5 --seconds 25 --threads 1 & # 70 for a Reset
sleep 9; echo '{"downlinkBitsPerSecond": 4000000}' | bin/hss profile put default /dev/stdin --dir LAB
```

The rates are the growth of `hss_requests_total` for the commands `insert_subscriber_data` and `reset`, summed over the
agents' `/metrics` every 2 s.
