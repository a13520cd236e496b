# A valid change of the cluster file killed the nodes of other sites

**Found by.** An independent tester of Diameter peers and reloads.

**How it showed.** Giving a site its first separate agent, or removing a node that still ran, made every process that dialled that node exit
with a NullPointerException.

**Cause.** `Dialler.stop` closed the trunk, whose close listener cleared the field `first` at once, and then used that field.

**Fix.** `stop` keeps the connection in a local variable.

**Cost.** None.

**Test.** `LinksTest.aPlanThatIsDroppedWhileItsTrunkIsOpenOnlyClosesIt`.
