# A cut-off before a migration's Reset missed Wi-Fi and 5G

**Found by** a tester, which was a model, on real processes before the release.

**How it showed.** A range's route was taken out, and a phone sent a ULR. A bar, new keys or a deletion before the Reset then never reached the AAA server or AMF that the old HSS had registered. Nor did the loss of roaming reach such an AAA server after the Reset.

**Cause.** The other kinds relied on the MME's list of deferred cut-offs, which leaves out a phone whose MME is known. And an unknown AAA server was told only if it could serve the phone nowhere.

**Fix.** Each kind keeps its own list, in `Suspects`, and `onTakenOver` sends it at the Reset. That covers `deny5g` and `denyWifi` too. An unknown AAA server counts as abroad.

**Cost.** Four bits for each subscriber that is cut off. No backup holds them, so a restore before the Reset forgets them for a phone whose MME was known.

**Test.** `NodeTableTest`: the rows that begin with "migration", and "lost, no roaming". The planted bug is `reset-skips-other-nodes`.
