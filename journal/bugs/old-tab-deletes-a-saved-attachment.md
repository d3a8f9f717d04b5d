# A sleeping tab from before the upgrade deleted a saved attachment

**Fixed.** No release had it.

**Found by** an outside test of [the fix to such a tab's Export](tab-from-before-the-upgrade-exports-no-attachments.md).

**How it showed.** A message with two files did not fit, and the user made room. The old tab woke, and one file was then empty.

**Cause.** The failed save swept the text, and the next stored it under the same key. The old tab took the late event for a deleted conversation, and removed that key again.

**Fix.** Each record's key has a random part, so none is used twice.

**Cost.** None.

**Test.** `TestATextThatIsStoredAgainGetsANewKey`, and the script of this name.
