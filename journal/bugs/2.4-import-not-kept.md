# `import` recorded nothing for slices that were in the cache

**Fixed.**

**Found by** an outside test of a volunteer's data.

**How it showed.** After another model had evicted the cached copies, the imported model failed offline with its file in place.

**Cause.** A slice was either a cached copy or a link, and a list of links that none used was deleted.

**Fix.** The lists are kept apart from the store's entries. When a copy is dropped, the slice is read from an imported file instead. A published header that the file lacks could be evicted in the same way, so it is now kept with the lists.

**Cost.** A `.links` file can hold a slice itself. Older builds ignore such a file, and fetch the header again.

**Test.** `TestAnImportOutlivesEviction`.
