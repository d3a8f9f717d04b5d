# After `catch-up` from a partly up-to-date donor, `rotate-key` undid newer changes

**Fixed.**

**Found by** a last outside test of the fixes to the operator's commands.

**How it showed.** A volunteer who came back later dropped a model and admitted a revoked invite.

**Cause.** Catching up cleared the mark that says that the folder was restored.

**Fix.** The mark stays, and a plain rotation no longer overrules anything. See [the retired key](retired-key-stops-the-operator.md).

**Test.** `TestARestoredFoldersRotationOverrulesNothing`.
