# `leave` took the swarm's only copy with it, if that was an imported file

**Fixed.**

**Found by** an outside test of donated copies.

**How it showed.** `leave` said "Thank you" within 8 s, while another donor was still fetching the model. About half of the 65 slices then had no source.

**Cause.** There were two. `leave` chose the swarms to hand over in by the donor's own files, so with only an import it started no donor at all. And a donor that it did start resigned while it was still reading the import, so the tracker released it as holding nothing.

**Fix.** Imports count in the choice of swarms. A leaver refuses orders at once, but resigns only when its imports have been checked. If a slice of an import then has no other source [that answers](leave-trusts-a-dead-seed.md), `leave` fails and says so, and the donor goes on leaving in the background.

**Cost.** `leave` reads each imported file once. `rm MODEL` ends an import with no hand-over, [which loses nothing](imported-file-is-an-anchor.md).

**Test.** `TestALeaverHandsOnItsImportedCopyOrSaysThatItCannot`, and the script of this name.
