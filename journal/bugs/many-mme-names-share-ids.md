# After 8,191 MME names, home MMEs spoiled each other's vectors

**Found by** a tester, which was a model, on real processes.

**How it showed.** Two home MMEs fetched vectors, and then 8,190 others did for another subscriber. The first home MME then got the second's IND, and the card refused the second's held vector.

**Cause.** A slot names its MME by 13 bits. After the last id the oldest was given again, though slots had it and its MME was busy. That MME then took the next id, and so each inherited its neighbour's slots.

**Fix.** `MmeIds` gives an id again only once no slot has it. When 1,024 are left, it picks the 1,024 oldest. When 512 are left, the table takes those off its slots, 4,096 rows a tick. The slots stay given and keep their order. An MME that fetches meanwhile keeps its id.
While no id is left, a new MME takes its slot without a name. No record has changed.

| Not chosen | Why |
|---|---|
| Wider ids | Ten bytes a subscriber, and a new format. |
| Giving the least recently used id again | Its slots would still go to a stranger. |
| Freeing only ids that no slot has | Idle subscribers keep their MMEs for years, so none might be free. |

**Cost.** An MME that has lost its id counts as a new one when it returns. An AIR reads one more field.

**Test.** `IndSlotsTest.noMmeGetsAnothersSlotHoweverManyNamesHaveCome`, and the planted bug `id-is-given-while-in-use`.
