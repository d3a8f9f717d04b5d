# A private chat waited 20 s for each fetch, if its only live holder was on its LAN

**Fixed.**

**Found by** an outside test of the fixes to disks and folders.

**How it showed.** With the model gone from its web server, the chat had not ended after 70 s. It had taken 6 s before [the fix that caused this](private-chat-is-shown-to-the-lan.md).

**Cause.** The donor on the LAN was used only for a fetch that had starved, and each fetch starved anew.

**Fix.** The holders that have let one fetch starve are not waited for during the next two minutes, unless they connect again or another turn begins. Using the onlooker until another source delivers was suggested, but as the fastest it might never leave another the chance.

**Cost.** Such a chat still waits a third of its patience in each turn, and about every two minutes.

**Test.** `TestHoldersThatHaveFailedAreNotWaitedForAgain`, and the script `private-chat-crawls-beside-its-only-holder`.
