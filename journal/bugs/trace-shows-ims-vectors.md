# A trace held IMS vectors in the clear

**Found by** an independent tester of the IMS, a model, with a `care` token and no fault.

**How it showed.** RAND, AUTN, XRES, CK, IK and AUTS of every MAR and MAA were in the capture.

**Cause.** A trace zeroed the AVPs on one list, inside the groups on another. Cx came later, and was added to neither. Kc and SRES were missing too.

**Fix.** The list is the other way round. A trace enters every group, and zeroes every OctetString that is not listed as harmless. An unknown AVP counts as one, so a new secret is hidden until somebody says otherwise.

**Cost.** A vendor's own AVPs show as zeros, and Wireshark may call an unknown group malformed.

**Test.** `TracesTest`, of which 9 cases failed without the fix.
