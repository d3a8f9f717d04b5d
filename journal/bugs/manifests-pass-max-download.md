# A new donor downloaded manifests at ten times its `max-download`

**Fixed.**

**Found by** an outside test of thin and failing links.

**How it showed.** Under a cap of 1 Mbit/s, it had received 9.3 MB after 7 s, and never repaid that.

**Cause.** Only chunks were charged to the cap, with a bounded share of other bytes.

**Fix.** A manifest is charged by its number of slices. A donor pays first, and asks once the debt is down to a second. One that a command waits for is paid for when it has come, and holds the weights back.

**What was tried.** At first commands paid in advance too, [which broke their patience](lifted-cap-still-holds-a-manifest-back.md). Having donors pay afterwards was weighed, but one large manifest would run 13 s ahead of that cap. Reading it slowly would hold up the tracker's other messages on the same connection.

**Cost.** A capped node waits as long as its cap says. The manifest itself still arrives at the line's speed. Catalogues and profiles are not paced.

**Test.** `TestEachManifestIsPaidForOnceBeforeItIsAskedFor`
