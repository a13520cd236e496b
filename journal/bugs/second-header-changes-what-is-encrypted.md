# A second header could change whether OPc is encrypted

**Found by** an independent tester of imports, on the real system.

**How it showed.** Two batches under one transport key were joined, one headed `imsi,eki,opc` and one `imsi,eki,eopc`. The import exited 0, and
every card of the second batch refused its vectors.

**Cause.** The known card proves how the first header's columns are encrypted. A later header was checked only for the name of its K column.

**Fix.** With a transport key, a later header must name OP and OPc as the one above it did. Otherwise the import stops there.

**Cost.** Batches that differ only in spelling, such as `opc_enc` and `eopc`, must be imported one by one.

**Test.** `MisreadFilesTest.aBatchThatNamesItsOpcOtherwiseIsNotDecryptedAsTheFirstWas`, seen to fail first.
