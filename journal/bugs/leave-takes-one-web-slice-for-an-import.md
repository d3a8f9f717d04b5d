# `leave` took one slice from a web server as proof of a whole import

**Fixed.**

**Found by** reading the code, and then shown by the test below.

**How it showed.** With a web server that had lost the end of a model's file, `leave` would tell the owner of the only whole copy that all was well.

**Cause.** Each proof from a web server is a download, so one slice stood for its version.

**Fix.** Of the imported slices that no other donor has, the server must send the last in each of the model's files, which shows a part that is missing or cut short. It must then send the others, in random order, until all have come or 30 s have passed. Any failure fails the check.
The check is repeated every few seconds while it fails, so a process remembers what has come right, and each check needs one fresh slice besides.

**Tried.** We first had the server send every slice, however long that took. The script `limited-importer-cannot-leave` then ran out of time, since its small model needs over half an hour at 500 kbit/s.

**Cost.** Up to 30 s more of downloads. On a server that has a few wrong slices in the middle of a large file, the sample can miss them. Nothing is deleted on this answer, so the owner's file is still there.

**Test.** `TestAWebServerMustHaveAllOfALeaversImport`.
