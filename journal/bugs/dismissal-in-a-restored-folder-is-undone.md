# `catch-up` gave a dismissed publisher her right back

**Fixed.**

**Found by** an outside test of publishers and successors.

**How it showed.** `invite --list` said "publishes m" again.

**Cause.** The backup had no leave to take away, so the join saw no change on that side.

**Fix.** The names last given to each publisher are a precaution, and a join allows her no others.

**Cost.** A dismissal in a snapshot that no note reveals as old is still compared by catalogues alone.

**Test.** `TestADismissalMakesNoInviteAndOutlastsAJoin`, and the script `dismissal-in-a-restored-folder-is-undone`.
