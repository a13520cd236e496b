# Half a character in a callback makes the UDM throw

**Found by** a tester, which was a model, on real processes.

**How it showed.** A path with a lone surrogate cancelled the stream, where 400 is due.

**Cause.** The check for ASCII used `URI.toASCIIString`, which throws on that.

**Fix.** The text itself is checked.

**Test.** `UecmTest.aCallbackWithHalfACharacterIsMalformed`.
