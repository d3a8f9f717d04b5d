# `kestrel run … &` froze after its reply, and locked the data folder

**Fixed.**

**Found by** an outside test that followed the manual.

**How it showed.** The process was stopped for good, and `kestrel list` failed. So it was under `timeout` in a script.

**Cause.** The question about uploading read the terminal from a background job, and the system stops a process for that. Its limit of 30 s then never ran out.

**Fix.** No command asks unless its job has the terminal at that moment. `run` neither asks nor goes on uploading if it is only a part of a job that a shell has started, as a script's line is.

**What was tried.** Demanding that the process lead its job would also exclude `ssh -t HOST kestrel run` and terminals that start `sh -c`, where a person is present. There the job is the session's own, so that counts too.

**Cost.** Under a wrapper such as `time`, a chat counts as a script's.

**Test.** `TestAChatInTheBackgroundOrInAScriptAsksNothing`.
