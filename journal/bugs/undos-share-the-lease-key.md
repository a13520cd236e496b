# The count of undos shared its key with the catalogue's lease

**Fixed** before its release.

**Found by** a developer, a model, who was looking for a free key of the number directory.

**How it showed.** Each change of the catalogue raised `undos` in `GET /cluster/id`, which keeps an import from being resumed. By the code, a `restore --only` also took the lease, and never gave it back.

**Cause.** Both chose the key 2 by hand.

**Fix.** The count's key comes from its name.

**Test.** `WritesTest.aChangeOfTheCatalogueCountsAsNoUndo`.
