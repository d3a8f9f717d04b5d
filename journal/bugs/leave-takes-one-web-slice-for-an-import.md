# `leave` took one slice from a web server as proof of a whole import

**Fixed.**

**Found by** reading the code, and then shown by the test below.

**How it showed.** With a web server that had lost the end of a model's file, `leave` would tell the owner of the only whole copy that all was well.

**Cause.** Each proof from a web server is a download, so one slice stood for its version.

**Fix.** The server must send every imported slice that no other donor has. The check is repeated every few seconds while it fails, so simply asking for all of them would download a model over and over. A process therefore remembers what has come right, and each check needs one fresh slice besides.

**Cost.** `leave` may download as much of a web model as no other donor has taken, within the owner's caps. `leave --force` skips that, and keeps the file.

**Test.** `TestAWebServerMustHaveAllOfALeaversImport`.
