# Clients that are generated from the API's description

**The problem.** An independent tester, a model, generated clients with openapi-generator 7.27.0. Both sent `status: active` with every PATCH, since the schema had that default, and so put a swapped-out SIM back into service.
The Java one also sent `[]` and `{}` for each list and map that was not set, so a bar erased extra APNs and addresses, and a new profile had no APN.

The defaults simply went into the descriptions. The empty collections needed a choice, since `[]` has always meant "remove them".

| Option | Result |
|---|---|
| The agent ignores empty collections, and a new field clears | Breaks every program that clears as the manual says. Not built. |
| `default: null` | Java still makes an empty list. |
| `nullable: true` | Java sends nothing. But Python's `from_dict` marks every field as set, so it would send `null`, which a PATCH refuses. |
| The schema inline in an `allOf` | My first try. The generator flattens it, and Java makes an empty list again. |
| **A `$ref` in an `allOf`** | Both send nothing, and an empty list that is set on purpose goes out. It costs a named schema for each kind of list. |

That rests on how one generator behaves. So `GeneratedClientsTest` runs both clients against a lab, and `PublishedDescriptionTest` holds every field of every request to the form.

**What running them also showed.**

- The Java client could read no profile. `roaming` was a `oneOf` of boolean and string, and Jackson reads `true` as both. It is an `anyOf` now.
- The Python client could neither load nor read the feed, whose lines were described as one object. They are now text and bytes.

**Names.** Each `operationId` is the name that the generator made up before, such as `v1SubscribersImsiPatch`. Shorter ones would read better, but would break each program that is built with a regenerated client.

**Internal calls** moved to `internal-calls.yaml`, which `Contract` merges in. The same rights and checks hold for them.
