# Separate processes on one data folder each took the whole `max-upload`

**Fixed.**

**Found by** a review, and then shown on the real programs.

**How it showed.** A seed and a donor ran on one folder with `config max-upload 1Mbit`, and ten peers pulled. The machine sent 2.4 Mbit/s.

**Cause.** Each process has its own limiter.

**Fix.** A process that sent over a tenth of its cap in the last second locks a file beside its count of traffic. Each process divides its cap by one more than the number of such locks that others hold.
The same machine now sends 1.2 Mbit/s, with headers and control messages. Dividing among all running processes was simpler, but an idle tracker would then halve its seed.

**Cost.** A second process overlaps the first for a second or two. One that uses little of its share, or is suspended while busy, still takes a whole share. Where locks do not work, each takes the whole cap, as before. [`max-download` followed later](processes-each-take-the-whole-max-download.md).

**Test.** `TestAFoldersProcessesShareTheCapOnUpload`
