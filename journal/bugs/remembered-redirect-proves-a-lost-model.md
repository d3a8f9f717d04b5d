# A donor deleted the last copies of a model that had been taken down, because an old download link still worked

**Fixed.**

**Found by** an outside test of donated copies.

**How it showed.** The published address had answered 404 for 35 s. A donor with a lowered `disk` never asked it, and deleted 37 of the swarm's 74 last copies.

**Cause.** A proof used the same `httprange.File` as downloads, which remembers where the last redirect led.

**Fix.** Each series of proofs, of 16 slices at most, has files of its own from `Client.Stranger`, which know no redirect. A long series [asks the signed address again](paused-donor-deletes-on-an-old-web-answer.md) every 10 s. They share only the server's slots and its `Retry-After` with downloads.

**Tried.** Calling `ForgetRedirects` before each proof was rejected on reading. It also turns downloads from the mirror to the hub and back, and a download that is under way can put its old redirect back.

**Cost.** One more request to a hub's resolver for each series, and for each 10 s of it.

**Test.** `TestAStrangerGetsNothingThatOnlyThisUserCould`, `TestAStrangerWaitsAsLongAsAnEarlierOneWasTold`, and the script of this name.
