# `leave --delete-replaced` deleted a withdrawn model whose name had been used again

**Fixed.**

**Found by** an outside test of the fixes to copies.

**How it showed.** It deleted all 30 last copies, and reported success.

**Cause.** The donor took any retired version whose name was listed for a replaced one.

**Fix.** It uses the rule that chats use, by which a model that only reuses a name replaces nothing.

**Test.** `TestLeaveThatDeletesReplacedVersionsSparesOtherLastCopies`.
