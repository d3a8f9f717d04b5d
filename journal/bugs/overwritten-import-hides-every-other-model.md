# One overwritten import shut a volunteer out as a source of all its models

**Fixed.**

**Found by** an outside test of a swarm under faults.

**How it showed.** Another program wrote over one of two imported files. The tracker called the volunteer a suspect, and a chat with the sound model failed although only it had that.

**Cause.** A chatter went on offering each lost slice until somebody read that very one, so it failed audit after audit.

**Fix.** It looks at its own files at its start, every 30 s, and after any failed read. It forgets cached slices whose files have gone. It verifies four slices of an imported file that has been written, and all once one is wrong. Verifying all at once would read a whole model at every start, for a file that had only been touched. An order from the tracker was not needed, since a failed audit is a failed read.

**Cost.** An audit can still fall before a large file has been checked. The volunteer is then a suspect until its next one.

**Test.** `TestACacheStopsOfferingWhatItHasLost`, and the script `overwritten-import-hides-every-other-model`.
