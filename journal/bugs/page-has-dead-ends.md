# The volunteer's page has dead ends, and some lines that are out of date

**Open.**

**Found by** an outside test of the pages in a browser.

**How it shows.** None of these loses anything.

- After its invite is revoked, the page has no field for a new one. With the swarm down, Join only points to `kestrel doctor`.
- With `host` down, a chat under a download cap shows a speed for 30 s, and a download says that it is fetching. A download that a replacement ends gets no notice.
- A donation that was begun on the page ends at a restart, and one that was stopped needs `kestrel leave` after a restart.
- Nothing shows progress while a model reads a long attachment. The Edit box cannot remove an attachment, and no single branch can be deleted.
- A donor is offered Remove for a model of which it has nothing. A file in Windows-1252 is refused.

**Fixed in part.** Stop donating no longer says that each copy is passed on, nor advises a restart. "Saved" names its field, does not call a lower donation in force, and leaves another field's refusal standing.
The Edit box says why it cannot send, the arrows keep the reader's place, and Limits takes the focus.

**Test.** `TestAPageThatIsShutOutTakesANewInvite` is expected to fail. The other faults have no test.
