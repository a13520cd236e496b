# How the API refuses what it does not understand

**The problem.** An independent tester, a model, sent `DELETE …?dryRun=true`, which deleted, and `PATCH {"state": "suspended"}`, which got 200. Each route read the
parameters that it knew, and nothing looked at the rest. `"true".equals(…)` took `acceptLoss=yes` for false.

| Option | For | Against |
|---|---|---|
| Each route lists its parameters in `Routes` | No file is read at start | A second list beside `openapi.yaml`, and types would need a third |
| Refuse afterwards whatever no handler has read | No list at all | The deletion has happened by then |
| A library that validates against OpenAPI | Covers bodies too | Not tried. Such messages quote values, which may be keys, and a bulk load is a stream |
| **`Contract` reads `openapi.yaml`** | One list. A route with no entry takes nothing, and a test already demands an entry for each | About 130 lines, and a YAML parser in the agent, which the configuration needs anyway |

It also replaced the list of paths that take `If-Match`, and the routes' own upper limits. Bodies stay with Jackson, which already refused unknown fields.

**What trying it showed.**

- Release 0.7.0's `hss reset` sends `gapMillis` to `GET /v1/reset` too. The entry lists it, or that command would fail during an upgrade.
- Javalin answers a HEAD with 200 without running the handler. So `HEAD /readyz` called a restoring agent ready. Each GET's handler now serves HEAD.
- Jackson read `"sqn": " "` as absent, although it refused `""`.
- Javalin obeys `X-HTTP-Method-Override`, so a GET with it deleted. The header is refused.
- The commands had the same kind of fault. `--barred ''` lifted a bar, a second `--address` for one APN dropped the first, and an empty keys file was reported as a change.
- Deleting a misspelt APN got 200. It still finishes an interrupted change, and then gets 404.

## An answer that is sent back

`version` and `state` were ignored by name, whatever they held.

- Comparing them with the record would refuse an answer whose phone has moved since, or one from another cluster.
- Honouring `version` as a condition would break the second sending of one answer, and a version [can name two records](bugs/etag-recurs-after-a-restore.md).
- So they pass only in a body that is plainly an answer: both are there, or the answer's other fields are. A program that drops `state` before it sends keeps working.

An edit inside a whole `state` is still passed over. Nothing can tell it from the network's own change.

## Naming a field without printing a key

A name of over 28 characters was printed as `?`, since a misplaced key has 32. Now a longer name is hidden only if it has 16 hex digits in a row, more than six decimal digits, or `=`, `+` or `/`.
The count of digits catches keys that are written with spaces or colons: a random key has six or fewer about once in two million.

## Static addresses

The rules are in `ServiceRules`, which judges only what a write changes, and not in the parser, which a restore goes through too.

- **A list of what is refused, not of what is allowed.** Allowing only 2000::/3 and fc00::/7 would refuse made-up prefixes that work in a closed network.
- **A change of profile** is refused if the new one lacks the address's APN, as it already was for the wrong PDN type. A profile with no APN is exempt, since that is how a subscriber is cut off.
- **A profile that the agent had not read** used to skip the check: one that an import defines in mid-stream, or that the subscriber's partition lacks. Such a row now has the profiles read again.
  My first try refused it at once if the profile was still missing. `ProvisioningTest.aDryRunFindsWhatTheImportFinds` then found rows whose error differed from the dry run's, so the node still has the last word.
- **Duplicates are found by `hss audit`, and not refused.** Refusing needs a directory like that of the numbers, and a further round trip for each write.
  The audit reads every row anyway. It keeps two longs for an address, and reads both holders again before it names them, since an address may have moved between two partitions' readings.
