# While a donor with free room was restarting or on probation, a new model could delete a withdrawn one's last copies

**Fixed.**

**Found by** an outside test of [the fix for free room](withdrawn-model-displaced-beside-free-room.md).

**How it showed.** One such donor was restarted while a new model was being placed, and 2 of the withdrawn model's 90 slices lost every copy.

**Cause.** A copy waits only for the free room of donors that count at that moment, and a full donor then deleted whatever retired slice came first.

**Fix.** No length of waiting would cover every absence. Instead a donor [keeps a retired model's last copies whatever it is ordered](lying-tracker-displaces-withdrawn-model.md). Such a restart can still cost that model some of its other copies.

**Test.** `TestARetiredModelOutlivesTheRestartOfTheDonorThatHasRoom`.
