# `export --move` overwrote a file that had replaced an imported one

**Fixed.** A file is taken over only if each of its bytes is the model's or zero.

**Found by** reading the code, and shown by `TestAMoveOverwritesNoFileThatHasReplacedAnImportedOne` and `TestAMoveLeavesAFineTuneOfTheModelAlone`.

**How it showed.** An imported file was replaced by one with other weights and the same size, as a tuned copy has. A move to that path wrote the published weights over it, and reported success.

**Cause.** A file counted as the move's own if its size was right, and it had been imported or began with zeros.
A first fix verified only finished files, after their first slice. It missed an edited header, and another model's unfinished download.
