# An agent's conversation changed version once the new one had called the same tool

**Fixed.**

**Found by** an outside test of [the fix for a call's defaults](default-argument-changes-version.md).

**How it showed.** The new version had answered the same question with other arguments. It then took over the old conversation if that was trimmed, or if a private machine had restarted.

**Cause.** That fix ranked a call with any arguments above the very reply in a trimmed history, and took it for knowledge of the latest reply.

**Fix.** Such a clue, and an opening in a trimmed history, rank last and dispel no doubt. If there is no other clue and two versions have left them, the turn is refused.

**Test.** `TestACallWithOtherArgumentsIsTheWeakestClue`
