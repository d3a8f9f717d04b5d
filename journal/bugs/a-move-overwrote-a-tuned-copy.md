# `export --move` overwrote a file that had replaced an imported one

**Fixed.** A finished file is taken over only if it still has the model's slices.

**Found by** reading the code, and shown by `TestAMoveOverwritesNoFileThatHasReplacedAnImportedOne`.

**How it showed.** An imported file was replaced by one with other weights and the same size, as a tuned copy has. A move to that path wrote the published weights over it, and reported success.

**Cause.** A file counted as the move's own if its path had been imported and its size was right. Its contents are now verified too, except the first slice, which a killed move may have left half written.
So a copy that differs only in that slice, such as in a value of its header, is still overwritten.
