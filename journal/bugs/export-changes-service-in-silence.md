# Exports lost or granted service in silence

**Found by** an independent tester, a model, who read Open5GS's source.

**How it showed.** Five APNs became five sessions, for which Open5GS refuses the whole subscriber. A profile without APNs went into `srsran` and `vendor` files like any other. Nor was anything said of numbers, addresses, rates, denied radio types or Sh data.

**Cause.** The warning on tariffs asked whether a profile had fields of a later release, and not what the file kept.

**Fix.** `ExportLosses` writes each tariff in the format, reads it back, and compares. Open5GS gets the first four APNs, which is less harm than no service.

**What stays.** A `csv` export from the cluster reads lists, which have no Sh data, so it cannot count that.

**Test.** `ExportLossesTest`.
