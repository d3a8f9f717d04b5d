# A donor that started on a full disk never counted its imported file

**Fixed.**

**Found by** an outside storm.

**How it showed.** Three seconds later there was room, but about 160 of the 210 slices went on having no copy, and `/healthz` was content.

**Cause.** A slice was marked as tried before the donor's list of them had been written. Nothing was then left to try, until the file changed. One read error had the same effect on its slice.

**Fix.** Slices that fail for any reason but wrong bytes or a missing file are tried again after 10 s, and then after twice as long each time, up to an hour. The file is checked again only once one of them reads right.

**Cost.** While the donor's disk stays full, the whole file is read at each try.

**Test.** `TestAnImportCountsOnceTheDonorsDiskTakesItsList`, and the script of this name.
