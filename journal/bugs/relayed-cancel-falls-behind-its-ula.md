# The old HSS's CLR fell behind the ULA that followed it

**Found by.** An independent tester of Diameter peers and reloads.

**How it showed.** With four threads, two of four MMEs got the ULA first, and so dropped a phone that had returned.

**Cause.** An answer went straight to its sender's thread, while a request was offered to each thread in turn.

**Fix.** Each thread shows which hosts it leads to (`Ways`), and a request goes straight there, through the same queue as answers.

**Cost.** An MME with several connections to one agent may still get the two by different ones.

**Test.** `RoutedGuardsTest.aCancelStaysAheadOfTheUlaBehindItAcrossThreads`.
