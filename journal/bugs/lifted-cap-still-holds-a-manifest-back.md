# A fix made a manifest wait for a cap that had been lifted

**Fixed.**

**Found by** an outside test of the fix.

**How it showed.** After `max-download` was lifted, a donor still had no slice a minute later. And with no server, `run --patience 5s` failed only after 66 s.

**Cause.** [Paying for a manifest](manifests-pass-max-download.md) fixed the end of the wait at the start, and a command paid before its patience began. No release had that.

**Fix.** The wait looks at the cap each second. A command pays only for a manifest that has come.

**Cost.** A command's manifest runs ahead of the cap, and is repaid before its weights.

**Test.** `TestALiftedCapEndsTheWaitForAManifest`. The command's half has no test; its wait was removed.
