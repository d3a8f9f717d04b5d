# After a cancelled pull, a small `cache` was accepted, and then no chat worked

**Fixed.**

**Found by** an outside test that followed the manual.

**How it showed.** `config cache 600kB` succeeded beside a kept model of 5.7 MB, of which nothing had come. The next chat filled the cache with slices that could not be evicted.

**Cause.** The check counted only the kept slices that were here, but every later one is kept too.

**Fix.** It counts all of a kept version, except what is only imported.

**Cost.** A cancelled pull must be removed with `rm` before a cache smaller than its model is accepted.

**Test.** `TestACapMustHoldTheRestOfAnUnfinishedPull`
