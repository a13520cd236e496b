# After a restore, a subscriber that was added again as barred kept its service

**Found by** an independent tester of provisioning, on real processes.

**How it showed.** A subscriber was added after the backup, and attached. After the restore, a PUT of its barred record got 201, and no MME got a CLR.

**Cause.** Only a change to a subscriber that existed could cut it off.

**Fix.** A creation that is barred, or whose profile has no APN, is cancelled at every MME that may have it, if the row is unlocated.

The same holds for an IMSI whose DELETE gets 404.

**Cost.** Until `hss reset --finish`, each such creation or DELETE costs a CLR at each MME, and gets 503 while its partition owes 100,000 notices.

**Test.** `UnlocatedTest.aSubscriberThatIsAddedAsBarredIsCancelled`. `deletingASubscriberThatTheBackupLacksCancelsIt` was expected to fail, and now passes.
`addingSuchASubscriberWithOtherKeysThanItsSimHasCancelsIt` is expected to fail.

**What was left,** though a [continuous backup](../continuous-backup.md) lacks only those of its last second. A subscriber that the backup lacks is not cancelled by being added with other keys than its attached SIM has, or on a profile that forbids roaming. Add it, and run `hss subscriber cancel`.
The cluster has no earlier record, so that PUT cannot be told from one for a new SIM. Any fix must thus cancel every creation.

That was tried, and undone. With 200 MMEs away, as they are while changes are repeated after a restore, each creation owes 200 notices, and the partition soon refuses new subscribers
(`newSubscribersAreAddedWhileEveryMmeIsAway` failed). Any `hss reset` makes creations that costly too. Cancelling at the first ULR instead would detach each new SIM at its first attach, and miss an idle phone; that was not built.

A second attempt cancelled creations only while a surcharge showed that subscribers may have been lost, and only while the partition had room, so that none is refused. It was undone too.
Two tests of `RestoredRegistrationsTest` failed, as subscribers that are added after a restore were owed a CLR at every MME. That is the fix itself: a lost subscriber that is added again with its own keys,
which is the usual case, is the same PUT, and its rightful phone would be detached. The cluster never stored the keys that tell the two apart, so no fix spares the one and cancels the other.
So that case is among the limits. A DELETE before the PUT tells the cluster what it cannot see.

**Roaming.** Here the two can be told apart: only an MME abroad can have a phone that loses its service, and a CLR there does nothing to a new SIM or to a phone at home.
From level 8 on, while a surcharge stands, an unlocated creation without roaming or under an agreement is cancelled at each listed MME whose realm names another network than the IMSI's. `UnlocatedTest.addingOneWithoutRoamingCancelsItOnlyAbroad` shows it.
It costs a CLR at each of those MMEs, and 503 while the partition owes 100,000 notices. A lost subscriber that roams within its agreement, or is in a second home network, attaches once more. At an MME that is not listed, or whose realm names no network, the ban takes effect at the next ULR.
