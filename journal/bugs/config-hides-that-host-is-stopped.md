# A server had stopped at its cap, but `config` showed no limit and no pause

**Fixed.**

**Found by** an outside test of the manual.

**How it showed.** The cap was in the file of `--defaults`. Volunteers' pulls failed, and `resume` said "Resumed."

**Cause.** Both commands asked only a running volunteer, and otherwise read the saved settings.

**Fix.** Where no volunteer is running, they take the limits on traffic and the reason for a pause from a running tracker or seed. Its other settings are left out, since `listen` and `http` mean something else there.

**Cost.** None. Beside a running volunteer, `config` still shows that process's settings, and says so.

**Test.** `TestConfigShowsTheLimitAtWhichARunningSeedHasStopped`, and the script `config-hides-that-host-is-stopped`.
