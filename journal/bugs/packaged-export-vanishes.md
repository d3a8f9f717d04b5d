# Beside a packaged service, `export` wrote into the service's private folder

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** It said that it had written `/var/tmp/m.gguf`, and there was no such file.

**Cause.** The running process writes the file, and has a `/var/tmp` of its own.

**Fix.** The command first makes an empty file in the folder. If the running process cannot see that, or cannot write beside it, it sends the model to the command, which writes the files.

**Cost.** If such a command is killed with `kill -9`, its temporary file stays until the export is repeated. A service of an earlier version still refuses.

**Test.** `TestExportWorksBesideAConfinedService`, `TestAnExportIsRefusedIfTheOtherProcessSeesAnotherFolder`.
