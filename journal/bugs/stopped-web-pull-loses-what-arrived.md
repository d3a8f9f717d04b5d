# Stopping a download from a web server loses what had come of the unfinished slices

**Open.**

**Found by** an outside test of the clients.

**How it showed.** A pull of a model with slices of 20 MB was stopped after 35 MB had come from its web server, and 20 MB were on the disk. That breaks C4. The next pull fetches the rest again, and no finished slice is lost.

**Cause.** A web server sends no chunk hashes, and the manifest has only one hash for each slice. So the chunks cannot be checked until the slice is whole, or a peer has sent the hashes. They wait in memory, because the store takes only verified bytes.

**Fix.** None has been tried. Unchecked chunks would need a kind of file of their own, which the disk cap, eviction, `rm` and a private chat would all have to know about, and which an earlier build would leave behind.

**Meanwhile,** on a slow link, let `kestrel pull --background` run, so that the download is not stopped often.

**Test.** The script of the same name shows it.
