# A new donor downloaded manifests at ten times its `max-download`

**Fixed.**

**Found by** an outside test of thin and failing links.

**How it showed.** Under a cap of 1 Mbit/s, it had received 9.3 MB after 7 s, and never repaid that.

**Cause.** Only chunks were charged to the cap, with a bounded share of other bytes.

**Fix.** A manifest is charged before it is asked for, by its number of slices, and the question waits until the debt is down to a second.

**What was tried.** Charging afterwards was weighed, but one large manifest would run 13 s ahead of that cap. Reading it slowly would hold up the tracker's other messages on the same connection.

**Cost.** A capped node waits for a manifest as long as its cap says. The manifest itself still arrives at the line's speed, after that silence. A first one that comes with the catalogue is paid for afterwards. Catalogues and profiles are not paced.

**Test.** `TestEachManifestIsPaidForOnceBeforeItIsAskedFor`
