# `publish` signed a mixture of two files when one was written over the other and the time was kept

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** The signed manifest was that of neither file, both locally and on a web server whose ETag is made of length and time.

**Cause.** Only the size and the time of modification were compared, and a strong ETag was believed.

**Fix.** A local file's time of change is compared too, which cannot be put back. From a web server with a strong ETag, a sample of the slices is read again at the end. A change on the web that keeps the ETag and touches none of those slices is still missed.

**Cost.** `publish URL` reads about 2% more, and at most 35 slices. A `chmod` of the file during `publish` makes it refuse.

**Test.** `TestAFileOverwrittenWithItsOldTimeIsNotSigned`, `TestAFileOverwrittenUnderOneStrongTagIsNotSigned`.
