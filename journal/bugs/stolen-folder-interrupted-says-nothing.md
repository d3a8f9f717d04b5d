# Ctrl-C in the first wait of `rotate-key --stolen-folder` said only "interrupted"

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** The signing key had been replaced, but the thief's invites, tracker key and seed key still worked.

**Cause.** The advice was part of the error, which is not printed after Ctrl-C.

**Fix.** The command prints what is left to do before it ends.

**Test.** `TestAnInterruptedRemedyForAStolenFolderSaysWhatIsLeft`.
