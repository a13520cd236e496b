# One guard for every write on Cx and Sh

**Problem.** Each rule had to remember its own guard against late copies, and [four of seven had none, or half of one](bugs/late-copy-undoes-an-ims-write.md).

**Choice.** From level 8 on, a request carries its key and its T flag. `LateWrites` judges it before any rule runs. Its two switches have no default, so a new write does not compile until it says when it changes nothing.

| Option | Verdict |
|---|---|
| The age alone | It misses a duplicate without the T flag, and an original that arrives behind its own copy. |
| The key alone | It misses a copy whose original never arrived. |
| A wrapper around each request | The agent's repeats, the bounds, the shard and the abridging would each have had to unwrap it. The part that names the user passes through them all untouched, so the key lies there. |
| A ring of keys for each partition | It grows with the rate, on the heap: about 7 million keys at 30,000 writes a second. |
| Three keys of 36 bits and an index, for each subscriber and application | Chosen. 19 bytes off the heap. A false match, about one in 20 billion writes, only refuses. |
| Success for a known copy of a PUR | A false match would acknowledge a write that is not stored. |

A late write that changes nothing passes, so the usual failover of a refresh or of a renewed subscription still succeeds.
The answer to a PPR has no key. Its age is that of the PPR's copy, which the log already knows.
