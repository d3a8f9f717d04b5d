# Changes signed in a restored folder undid newer ones

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** `publish` and `describe` were run in a restored folder before `host`. Once the folder's version had passed the swarm's, every node took it, and a ban was gone.

**Cause.** A node took any higher version, and commands compared only with copies on the same machine.

**Fix.** Each catalogue names its last 256 ancestors, and a node refuses one that does not descend from its own, unless the root key has declared a theft since. That holds across `trackers` and a plain `rotate-key` too. A command asks the trackers for their catalogues, and compares under the lock. It never adopts one by itself, since that may be a thief's; `kestrel catch-up` does, and if both sides have signed, it joins their changes against their common ancestor, which the folder keeps in `history/`.

**Cost.** The catalogue grows by up to 10 kB, and 0c4d4d6 can read it but refuses to sign it. A command waits up to 3 s for a tracker that does not answer. Nodes of 0c4d4d6 still take the highest version, as does a node that is more than 256 versions behind. See also [the retired key](retired-key-stops-the-operator.md).

**Test.** `TestACatalogueFromARestoredFolderIsRefusedAndReported`, `TestCatchingUpKeepsTheChangesOfBothSides`, `TestAFolderThatFallsBehindWhileItHashesSignsNothing`, `TestChangesInARestoredFolderUndoNothing`.
