# Jina's embedder for code ran from a file, but could not be published

**Fixed.**

**Found by** an outside test of reports from users of other servers.

**How it showed.** `publish` said that `blk.0.ffn_up.weight` has the wrong shape, with a tiny model of that layout.

**Cause.** `jina-bert-v2` chooses that tensor's width by looking at the file, which the loader for fetched models cannot do.

**Fix.** The tensor is widened after it has been declared, as Laguna's gate already was. The graph goes by its shape.

**Cost.** None.

**Test.** `TestJinasEmbedderForCodeGivesTheWholeFilesVectors`. The real file was not tried.
