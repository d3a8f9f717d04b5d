# A manifest that listed a real slice's hash with another size made its holders panic at an audit

**Fixed.**

**Found by** an outside test of security.

**How it showed.** A donor died with `slice bounds out of range` when it was asked for that slice's last byte.

**Cause.** The store found a slice by its hash alone, which does not cover the size. The proof mixed the manifest's size with the stored bytes.

**Fix.** A store or a seed treats a slice of another size or chunking as missing, at every read and write.

**Test.** `TestARealHashWithAnotherSizeIsMissing`.
