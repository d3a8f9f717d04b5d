# `publish URL` gave up after two minutes of an outage that was answered with 503

**Fixed.**

**Found by** an outside test of the links.

**How it showed.** It failed after 128 s, where 502 was waited out.

**Cause.** A busy server had nine tries, and only other failures had the hour. Opening the file again, for the second reading or the last check, had nine tries for any failure.

**Fix.** One rule now serves reading and opening: a server that has answered before is tried for an hour, unless it refuses for good or asks for a wait of over ten minutes.

**Cost.** A server that stays busy is asked every 8 s for an hour, unless it names a wait.

**Test.** `TestAnOutageThatIsAnsweredWith503IsWaitedOut`.
