# Telling a rounded ICCID from a true one

A spreadsheet keeps 15 digits, and writes zeros for the rest. One true ICCID of 19 digits in 10,000 ends in four zeros too.

| Option | Verdict |
|---|---|
| The check digit alone | It [passed one rounded batch in ten](bugs/import-stores-rounded-iccids.md). |
| Refuse all that look rounded | It would refuse about 100 sound cards in a vendor's million, and our own exports. |
| Mark such ICCIDs in exports | It changes a file that other programs read, and does nothing for older exports. |
| Ask the file and the cluster | Chosen. |

An ICCID that the subscriber already has changes nothing, so it passes. Any other passes only if its file has a whole ICCID, and shows no damage so far or in the rows read ahead. Damage is a zeroed ICCID that fails its check digit, is on two cards, or differs from the stored one.

One rounded cell among whole ones still passes one time in ten, on a card that has no ICCID yet. Nothing in the file tells it from a true one.
