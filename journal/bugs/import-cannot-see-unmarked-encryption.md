# Encrypted keys with no mark are stored as keys

**A limit: no fix is possible from the file.** Found by the models that wrote the importer.

**The argument.** Every 16 bytes are a valid K, and a valid OPc. A cipher under a transport key permutes them. So the encrypted file of some cards is, byte for byte,
the clear file of other cards, and since keys are random, it is just as likely. An importer that sees only the file treats both alike. It must store the clear one, so it stores the other.

Only something that depends on the true key can tell them apart.

| Evidence | State |
|---|---|
| A word about encryption | Refused, unless a transport key is given |
| A row with both OP and OPc, which are tied by K | Refused unless they agree |
| A stored subscriber's keys | Other keys are refused without `--update` |
| One card's RES or clear keys | `--known-card` refuses the file |
| `--op-file` beside a column of OPc | Not used. The option is for rows that have neither, so the others may rightly have another OP. |

Requiring a known card for every import would close it. It would also refuse every clear file for which the operator has none, and every
script that follows the manual. Nothing is lost: the file is untouched, the stored keys authenticate no SIM, so the fault shows at the first attach, and `--update` mends it.

**Test.** `MisreadFilesTest.encryptedKeysWithNoMarkAreRefusedByAKnownCard`.
