# `run` gave up after a minute on a named pipe that another command had open for writing

**Fixed.**

**Found by** an outside test of [the fix for a silent pipe](9.16-run-waits-on-a-silent-pipe.md).

**How it showed.** A writer that took 65 s to begin made `run` fail.

**Cause.** The search for a writer looked only at pipes with no name.

**Fix.** It looks at whatever has the name of standard input.

**Test.** `TestACommandMayWriteThroughANamedPipe`
