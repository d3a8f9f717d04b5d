# A server that was restored on its second tracker's machine confirmed nothing

**Fixed.** No release had it.

**Found by** an outside test of the fixes.

**How it showed.** The server died. The operator restored `operator/` on the machine of the second tracker, and started `host` there, with a new seed key. No reply was confirmed in 170 s, and nothing said why.

**Cause.** Only [the first seed, or one beside the first tracker](../when-a-catalogue-is-confirmed.md#which-seed), confirms a catalogue, and both were the dead server's.

**Fix.** A new seed that `host` starts beside a later tracker signs itself in first, if neither the first tracker nor the first seed answers. A spare is set up while the server runs. The first reply was then confirmed within 30 s. Whenever `host` takes its seed for a spare, the log gives the command that removes the first.

Deciding this at every start was rejected, since [a spare that restarts while it is cut off](restarted-second-site-confirms-a-replaced-version.md) would become the server.

**Cost.** A spare that is first started with `host` during an outage counts as the server too, as every seed did in ed313c81. The real server's folder is then behind, and `catch-up` there takes the first place back. An operator who moves to a spare that was listed before must still remove the dead seed.

**Test.** `TestASeedBesideALaterTrackerComesFirstOnlyIfTheServerIsGone`, `TestAServerThatReturnsTakesTheFirstPlaceBack`.
