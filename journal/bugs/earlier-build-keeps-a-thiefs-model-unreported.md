# A chatter of 82c33128 kept a thief's model, and the server reported nothing

**Fixed.**

**Found by** an outside test of thefts and restores.

**How it showed.** A restored folder declared a theft in the very epoch in which the thief had published, and then moved its tracker. The chatter went on running the thief's model, and `/healthz` was clean.

**Cause.** [Judging a stolen key by its name](../a-stolen-key-is-judged-by-name.md) let any later charter overrule that key. Earlier builds lack the rule, so they refused a catalogue that the server thought they would take.

**Fix.** The rule now holds only if the two catalogues share an ancestor in the thief's epoch, as after a join. Otherwise the thief's is a rival, and the server asks for `rotate-key --stolen` again.

**Cost.** Nodes of this build also wait for that command. [The case after a join](joined-move-does-not-quite-end-a-stolen-key.md) is open.

**Test.** `TestAMoveDoesNotHideATheftThatHasUndoneNothing`, and the script `earlier-build-keeps-a-thiefs-model-unreported`.
