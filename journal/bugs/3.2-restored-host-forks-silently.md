# A restored host split the swarm between two catalogues of one version, and nothing said so

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** A backup that was one change behind was restored without the seed's key. `host` signed the seed's new id, `/healthz` was fine, and the next change undid a ban.

**Cause.** Nodes compared only version numbers, so two different catalogues of one version were never exchanged.

**Fix.** A tracker's `State` has a digest of its catalogue, and a peer that has another sends it. A catalogue that conflicts with a node's own is refused, saved as `rival.json` and passed to the operator's seeds and commands. `/healthz` reports it, the tracker stops confirming its catalogue, and commands refuse to sign. `kestrel catch-up` joins the two.

**Cost.** The protocol's version is 9, and talks to 7 and 8. A peer of an older version does not report a fork of equal versions.

**Test.** `TestChangesInARestoredFolderUndoNothing`.
