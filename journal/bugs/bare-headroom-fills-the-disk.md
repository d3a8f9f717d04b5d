# `config headroom 20` silently removed the guard against a full disk

**Fixed.**

**Found by** an outside test of the manual.

**How it showed.** The owner meant 20 GB. It saved 20 bytes, and a pull then went below even the default of 1 GB.

**Cause.** Only `disk` and `saved-contexts` checked for a missing unit.

**Fix.** `config` refuses a bare number below 10,000 for `headroom`, `memory` and `cache`. Our first limit was a megabyte, but a test rightly gives a tiny model a cache of 776000 bytes. To refuse it in the flag itself would have kept an unattended donor from starting, if its settings already have such a value. So in a flag, a variable or a file, such a `headroom` or `memory` is read as gigabytes, which is what its owner meant.

**Cost.** A saved `headroom = 20` now keeps 20 GB free, so the node may delete slices to make that room.

**Test.** `TestConfigRefusesAMistakenNumberInPlainWords`, `TestAHeadroomThatWasSavedWithoutAUnitIsInGigabytes`, and the script `bare-headroom-fills-the-disk`.
