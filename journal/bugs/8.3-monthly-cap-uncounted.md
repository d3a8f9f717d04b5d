# Traffic was not counted when a command ended by a closed pipe or terminal

**Fixed.**

**Found by** an outside test of a volunteer's disk and limits.

**How it showed.** `kestrel run … | head` downloaded 76 MB under a cap of 10 MB.

**Cause.** SIGPIPE and SIGHUP killed the process before it saved its count.

**Fix.** A closed terminal ends a command as SIGTERM does, and a closed pipe gives an ordinary error. The count is also saved whenever a hundredth of the cap is unsaved.

**Test.** `TestTrafficIsCountedWhenThePipeOrTheTerminalCloses`
