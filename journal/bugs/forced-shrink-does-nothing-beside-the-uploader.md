# After a chat, `config disk SIZE --force` succeeded and freed nothing

**Fixed.**

**Found by** an outside test that followed the manual.

**How it showed.** It exited 0, and the copies still took 5.7 MB of the 1 MB allowed.

**Cause.** Any process on the folder was taken for a donor, and one without a donor reported success.

**Fix.** A change of `disk` ends the uploader, and a process without a donor refuses to force.

**Cost.** The uploading after that chat ends early.

**Test.** `TestTheUploaderIsNotTakenForADonor`.
