# A damaged count of traffic stopped chats with a model that was wholly on the disk

**Fixed.**

**Found by** an outside test of replies.

**How it showed.** With `monthly-cap` set and `traffic.json` empty, `run`, `list` and `export` failed, although none needed the network.

**Cause.** The error ended the process at its start, since counting from zero could pass the cap.

**Fix.** A count that cannot be read is a reason to pause, as one that cannot be saved already was. Whatever is local works, and a chat that needs the network names the file to delete. The file is never written over.

**Cost.** A server with such a count now starts paused, and says why, where it used to exit.

**Test.** `TestAGarbledCountStopsTrafficButNoCommand`.
