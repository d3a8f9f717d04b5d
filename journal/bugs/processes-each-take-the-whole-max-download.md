# Separate processes on one data folder each took the whole `max-download`

**Fixed.**

**Found by** a review of [the same fix for uploads](processes-each-take-the-whole-max-upload.md), and then shown on the real programs.

**How it showed.** A `pull` and two `publish URL` ran on one folder with `config max-download 4Mbit`. The machine received 11.5 Mbit/s.

**Cause.** Each process has its own limiter.

**Fix.** The locks that divide `max-upload` now divide this cap too. They are numbered, because several commands that publish use one count of traffic. The same machine receives 4.3 Mbit/s with headers.
An idle process holds no lock, and nobody waits for one. A chat treats its share as it does any cap, so waiting for that uses up none of its patience.

**Cost.** That of the fix for uploads: a second or two of overlap, and a process that is suspended while busy keeps its share. Under a cap so low that a chunk comes less than once a second, a node counts as busy only in the seconds in which it receives.

**Test.** `TestAFoldersProcessesShareTheCapOnDownload`
