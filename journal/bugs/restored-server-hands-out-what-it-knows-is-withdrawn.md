# A restored server forked by itself, and handed out models that it knew were retired

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** The seed's key was lost. Half a minute after `/healthz` said "behind", newcomers ran a replaced model and a withdrawn one.

**Cause.** `host` signed the seed's new id before it had heard from anybody. The swarm's catalogue was then only a rival, which nothing heeded.

**Fix.** The seed first waits for a tracker to catch up. A version that a rival has retired is suspended. See [when a catalogue counts as the newest](../when-a-catalogue-is-confirmed.md).

**Cost.** A seed with a new key serves nothing for up to 40 s.

**Test.** `TestASeedWithANewIDSignsNothingBeforeItHasHeardTheSwarm`, `TestAServerHeedsWhatARivalHasRetiredOrRevokedUntilItCatchesUp`, and the script `restored-server-hands-out-what-it-knows-is-withdrawn`.
