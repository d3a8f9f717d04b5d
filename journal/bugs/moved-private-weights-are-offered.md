# An unfinished `export --move` ended privacy

**Fixed.**

**Found by** an outside test of disks and folders.

**How it showed.** After a move had stopped, the next `serve` was public. Another member got all 34 privately fetched slices from the unfinished file.

**Cause.** Privacy lasted only while a private slice had a file of its own, and the move had deleted those.

**Fix.** A list of imports says whether it is an unfinished move's, also when `import` has made it. Its slices count as held, whether or not the file is present. A finished move has all of the model, which shows nothing, and so still ends privacy.

**Cost.** If an unfinished file is renamed, its old lists keep the chatter private until the model is removed.

**Test.** `TestPrivateSlicesStayPrivateInAnUnfinishedMove`, and the script `moved-private-weights-are-offered`.
