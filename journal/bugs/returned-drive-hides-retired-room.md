# A drive that was mounted a few seconds late held up repair for up to an hour

**Fixed.**

**Found by** an outside test of donated copies.

**How it showed.** The drive held a withdrawn model. 90 s after another donor died, 47 of 110 slices still had two copies, and `status` said "no room".

**Cause.** A file that comes back counts as whole. Only a sweep offers its room, and that ran hourly, or when the catalogue changed.

**Fix.** A donor also sweeps a second after its store gains a slice that is not listed.

**Cost.** At most one sweep a second while such a drive is read.

**Test.** `TestARetiredSliceThatComesBackIsOfferedAsRoom`, and the script of this name.
