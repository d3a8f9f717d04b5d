# `rotate-key --stolen` wrote over a spare catalogue that was ahead

**Fixed.**

**Found by** reading, in an outside test of restores.

**How it showed.** An older `catalog.json` was put into the operator's folder. Every other command refused to sign, and named `rotate-key --stolen` as one remedy. That undid the operator's own later changes, and overwrote `catalog.spare`, which may have been their only record.

**Cause.** The command ignores the swarm's copies on purpose, and did not look at the folder's own.

**Fix.** It refuses until the spare has been copied over the catalogue, or deleted.

**Cost.** One more step in that state.

**Test.** `TestDeclaringATheftDoesNotOverwriteASpareCatalogueThatIsAhead`.
