# Retired room stayed withheld long after a web server had stopped sending wrong bytes

**Fixed.**

**Found by** trying a guess about [a storm](storm-270331-leaves-three-slices-short.md), which had another cause.

**How it showed.** A web server was the only anchor of a retired version, sent it wrong once, and was then fixed. Two minutes later the donor still offered none of that room.

**Cause.** [The watch for a returning server](withheld-room-ignores-a-returned-web-server.md) skipped one that was resting, which lasts from ten minutes to an hour.
It also drew one slice among all retired versions, so it seldom came to a small version that had an anchor, beside large ones that had none.

**Fix.** The watch asks for one slice of each retired version, even of a resting server. A right answer ends that server's rests.

**Cost.** While a donor withholds room, it spends up to 16 kB/s on each version that a server sends wrong. So it notices the fix within a minute for each megabyte of a slice. A lowered cap that needs proofs of *listed* slices still waits out the rest.

**Test.** `TestWithheldRoomIsFreedOnceALyingWebServerIsFixed` and `TestADonorThatWithholdsRoomWatchesForAnchorsOfEveryRetiredVersion`.
