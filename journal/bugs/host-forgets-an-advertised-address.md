# `host` replaced a seed's advertised address that was beside another tracker's

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** The second tracker's machine forwarded a port to the seed. The next `host` without `--advertise` signed another address in silence.

**Cause.** An address beside any tracker's was taken for one that the seed had moved from.

**Fix.** The data folder records an address that was given by hand. It is kept while another listed tracker is beside it.

**Cost.** The data folder gains the file `advertised-seed`.

**Test.** `TestHostKeepsAnAddressThatWasAdvertisedBesideAnotherTracker`.
