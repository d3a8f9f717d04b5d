# Somebody who only found the port of `kestrel share` could rebuild its link

**Fixed.**

**Found by** an outside test of security.

**How it showed.** A stranger asked the tracker for the catalogue, opened the page and exported the model.

**Cause.** The link held the public invite, all of which is in the catalogue.

**Fix.** `share` makes a closed swarm, and its link holds the named invite `share`, whose ticket the page checks too. A swarm that was shared by an earlier version is closed at its next start. One that `init` made, and no earlier version has shared, stays open, and `share` says so.

**Cost.** Old links stop working, so a sharer must send out the new one. Friends keep their weights.

**Test.** `TestOnlyItsLinkOpensAShare`.
