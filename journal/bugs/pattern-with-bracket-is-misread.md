# A pattern such as `^\[[^]]+\]$` forced replies that broke it, and failed valid calls

**Fixed.**

**Found by** an outside test of the fix for [JavaScript's `[^]`](plausible-requests-refused.md).

**How it showed.** The reply `[x]]` came with status 200, and a strict call with `[note]` failed.

**Cause.** That fix ended a class at its first closing bracket, although most dialects let a class begin with one.

**Fix.** A class may begin with a bracket, and may hold one such as `[:alpha:]`. `[^]` is any character only where JavaScript could mean that, and never in a schema of pydantic's. There, `\W` within a class now also leaves out all letters.

**Test.** `TestAPatternMeansWhatItsWriterMeans`
