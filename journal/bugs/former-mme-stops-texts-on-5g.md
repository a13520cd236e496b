# A report about a former MME stops a 5G phone's texts

**Found by** two testers, which were models, on real processes.

**How it showed.** 80 s after a move to 5G, an RDR that named the MME made SRRs get 5550.

**Cause.** An MME counted as former only beside a present one. The names of SMSFs and gateways in an RDR were not read.

**Fix.** From level 10 a report is doubted whenever it names another node than the one that has the phone's texts.

**Test.** `AmfsTest.aReportAboutAFormerMmeOrSmsfStopsNoTextOn5g` and `ServingNodesTest.aReportAboutAFormerGatewayKeepsNoTextFromItsSuccessor`.
