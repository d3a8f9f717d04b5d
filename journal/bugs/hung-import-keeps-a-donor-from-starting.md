# A donor did not finish starting while an imported file's drive did not answer

**Fixed.**

**Found by** an outside test of disks and folders.

**How it showed.** For 90 s the tracker knew no donor, although all of its own copies were on a sound disk.

**Cause.** The start looked at every imported file, with no time limit.

**Fix.** The start only lists the imports. They are looked at in the background, all at once, and [with a limit](hung-import-hangs-the-chat.md). A running donor stops reporting the slices of a drive that hangs, and verifies them again when it is back.

**Cost.** An order for an imported slice may wait 15 s, once.

**Test.** `TestADonorLendsNothingFromAHungDriveUntilItAnswers`, and the script `hung-import-keeps-a-donor-from-starting`.
