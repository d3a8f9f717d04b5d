# A donor can delete a retired version's last donated copies, while others keep spare ones

**Open.** Conversations no longer fail, since [the seed now uploads a replaced version](old-version-is-lost-within-its-week.md). But those slices needlessly rest on the seed's old file alone. 9144a3cb did not have this bug.

**Found by** the scripts of [two](replaced-version-fetches-crawl.md) [earlier bugs](serve-still-crawls-on-a-replaced-version.md), run again after [every deletion came to need an anchor](../whom-to-trust.md#every-deletion-needs-an-anchor).

**How it showed.** Thirteen trusted donors had room for three copies of a new version, and one and a half of the old. Of the old one's 92 slices, up to four left the donors while about 40 had spare copies, and a turn failed after 60 s.
That happened in four runs of five on b3648076, and in none of three on 9144a3cb, on a very busy machine.

**Cause.** A donor that can free no other room deletes a retired slice on the seed's proof, and the seed did not upload a retired version. Each donor takes those slices last, but it offers the tracker all of its retired room alike.
So the quickest donor is given orders until it has none left. Besides, two donors that seek witnesses for the same slices at once refuse each other, and take their spare copies for last ones.

**Tried.** We first blamed only those refusals, and had a donor ask the others three more times, after random pauses. Runs that left a slice with no donor fell from 10 of 11 to 5 of 10, so that was not kept.

**Not tried.** A donor could report the room of its last donated copies apart, so that the tracker uses it last. It would have to ask the others what they keep before any order came. Failing the first order that needs such room is simpler, but a donor cannot tell a new model's copy from a repair, which must not wait.

**Meanwhile.** Keep the old file where it was published, for as long as that version is wanted.

**Test.** `TestOtherDonorsSpareCopiesMakeWayBeforeALastDonatedOne`.
