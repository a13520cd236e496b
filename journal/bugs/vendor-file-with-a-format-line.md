# Every card of a vendor's file was refused

**Found by** an independent tester of files, a model.

**How it showed.** The file had `VAR_OUT: /IMSI/Ki/OPC/`, and a `FORMAT_OUT` line below it.

**Cause.** The outer slashes counted as columns, and the heading ended at `var_Out`.

**Fix.** Outer slashes are dropped, and the heading goes on to the first card. A line there that speaks of encryption, or orders the keys otherwise, still stops the import.

**Cost.** None known.

**Test.** `FormatsTest`.
