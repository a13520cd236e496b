# What an import may take on trust

## The problem

On release 0.6.0, a vendor file headed `TRANSPORT_ALG: AES` imported with exit 0, and its ciphertexts became keys: the reader
knew one header name, `Transport_key`. `aes_cbc` on a file whose IV was zeros passed the check value and did the same. Nothing
shows either fault until a card fails to attach.

## Knowing that keys are encrypted

| Option | Verdict |
|---|---|
| Add the two header names | The next vendor has a third. |
| Refuse every unknown header line | Headers are full of customers and addresses, so operators would learn to delete them unread. |
| Demand a known card for every file | Safe, but most files are clear, and the quick start would need a card reader. |
| **Any word of encryption, in any heading, comment, column or field, unless its value says none** | Chosen. A false alarm costs one deleted line. |

A file that is encrypted and says nothing cannot be told from a clear one. `--known-card` catches it, if the operator gives one.

## Knowing that they are decrypted rightly

A check value is a block of zeros under ECB, so it says nothing of the mode, the IV or whether OPc is covered. Making the operator
name the IV would have mended the one case, and left `aes_ecb` on a pySim file. A known card proves all of them at once, so it is
required. It may be a RAND and RES, which any card gives in a reader and which is no secret, so an export can print one. The
file is read once, as it may be a pipe from `gpg`, so rows wait in memory until the card comes: 100,000 at most.

## The dry run

A flag on the bulk load would have kept one copy of the rules, but a dry load stores nothing, so the agent would have to remember
the whole file to see a number twice, and the run with no cluster needs the same logic in the command. So the agent only reports
what it holds for each row, and the command replays the rows. A test compares dry and real runs on random files.

I expected that test to find faults in the replay. It found one in the real load: with `--update`, line 30 got a number that only a
later line gave up, because rows were ordered by the numbers that they name and not by those that they free. A row now waits before
it frees a number that an earlier row names. `replace` reads nothing first, so it cannot know what it frees, and keeps that race.

One run each, at a load average near 50: 1 million rows with no cluster took 7.2 s on 0.6.0, 8.3 s with the replay, and 9.8 s with
`-Xmx256m`. 200,000 rows against a lab with 30 ms each way took 11.5 s.

## Values that cannot be served

Checks in the decoders or the state machine would have stopped old logs and backups from opening. They are in the API instead, judge
only what a write changes, so that such a subscriber can still be barred, and a restore skips them.

Two numbers for one subscriber could have been kept, as A-MSISDN. That needs a wider row and a second claim for every write, for a
field that only IMS uses. The first was kept, with a note. Such a row is [now refused](bugs/import-drops-a-second-number.md).
