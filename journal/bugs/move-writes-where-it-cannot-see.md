# A move could truncate a file that it had failed to look at, or write to the command's own output

**Fixed.**

**Found by** reading the code.

**How it showed.** It was not seen. `export --move MODEL /dev/stdout > FILE` would have printed "Wrote" over the header, after emptying the cache.

**Cause.** Any error of `stat` counted as a missing file, and any empty file as a new name.

**Fix.** Only "no such file" means that there is none, and a move sets a file's size only if the open file is empty. An empty file behind a link, such as `/dev/fd/3`, is refused. No export goes to the file to which the command prints.

**Test.** `TestAnExportDoesNotGoWhereItsMessagesDo`. The failing `stat` has no test.
