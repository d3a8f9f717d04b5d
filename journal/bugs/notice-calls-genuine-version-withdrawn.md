# A machine that had only the notice of a theft called the current version withdrawn, and `rm --withdrawn` deleted it

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** `list` and each reply said that the operator had withdrawn the genuine version. After `rm --withdrawn`, the model no longer ran offline.

**Cause.** The machine still had the thief's catalogue, which had replaced that version. Whatever was neither listed, replaced nor disowned counted as withdrawn.

**Fix.** A version that the newest notice names as genuine is not reported as retired, and `rm --withdrawn` keeps it.

**Test.** `TestANoticeOfATheftDoesNotMakeTheGenuineVersionWithdrawn`.
