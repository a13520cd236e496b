# Four nodes a site, and 200 million subscribers

## The question

Can four nodes a site carry 200 million subscribers at 2.1 million requests a second, from 1,000 uneven MMEs, with a site dead? If not, what do they carry, and what gives way first?
How long does a lost host with 50 million take to be rebuilt under load?

One machine of 32 cores cannot say. The two sites' tables alone are 100 GB, and the checkers need 58 GB more. With 12 million, four nodes of 2 shards and 1,000 MMEs, it had 97 to 98% on time at 4 times the peak.
At 8 it failed requests, with the generator up to 92 ms late. There, the nodes of a site shared their cores, and one proxy thread carried all traffic between the sites.

The smallest cluster that answers it has eight machines of 8 cores. The dead site needs none. Each generator runs beside its node, because these machines' network
[cannot carry](scaling.md#what-was-tried) the packets of 1,000 MMEs.
