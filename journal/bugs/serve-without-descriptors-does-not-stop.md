# `serve` ignored SIGTERM for minutes while it had no file descriptors

**Fixed.**

**Found by** an outside test that lowered its limit during a pull.

**How it showed.** It still ran 75 s after the signal.

**Cause.** Each opening of a file waited up to a minute for a descriptor, and a shutdown has many.

**Fix.** Three seconds after the process is asked to stop, no opening waits any more. That is one switch for the process, as its descriptors are, and not a context for each of hundreds of calls.

**What was tried.** We did not share one deadline among all openings of a shortage. After its minute, every read would fail at once, and a running node would give up all its work together.

**Cost.** What could not be saved in those seconds is lost as in a kill, which the stored formats allow for.

**Test.** `TestAProcessThatIsStoppingWaitsForDescriptorsOnlyOnce`.
