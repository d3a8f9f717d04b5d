# `leave` thanked a donor whose imported file had a web model's only sound copy

**Fixed.**

**Found by** an outside test of lost data.

**How it showed.** One of 2,005 slices had rotted on a slow web server. After 34 requests `leave` said "Thank you", and a newcomer's pull then failed for good.

**Cause.** `unprovedOnWeb` stopped after 30 s, and counted all the rest as proved.

**Fix.** It counts only what has come right. `leave` fails with the number that is left, and a donor that runs on goes on asking, and finishes by itself.

**Tried.** Going on without a limit would hold the command for days on a real model.

**Cost.** If no other donor takes a large import, its owner must wait for the whole download, or use `leave --force`, which keeps the file.

**Test.** `TestASampleFromAWebServerDoesNotStandForAnImport`.
