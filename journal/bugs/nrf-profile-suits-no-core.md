# No setting gives an NF profile that both free5GC and Open5GS take

**Found by** a tester, which was a model, in real cores' source, and then with imitations of them on real processes.

**How it showed.** With TLS and an IP address the profile had no FQDN, which free5GC's NRF refuses. With a DNS name it had no address, so Open5GS dropped the port and dialled 443.

**Cause.** The profile had only what the setting `udm` has.

**Fix.** At its start, the agent looks up the address of its name, or takes the name in its certificate that leads only to its address.

**Rejected.** Any name from the certificate. Callers prefer a name, so one that DNS lacks would break what works by address. Without such a name, the profile still has none.

**Test.** `WhereaboutsTest` and `NrfTest.itRegistersAndBeatsWithinTheNrfsPeriod`.
