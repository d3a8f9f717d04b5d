# With neither a tracker nor a seed, a chat in a swarm of thousands can miss a rare slice whose holder is alive

**Open.**

**Found by** a review.

**How it showed.** In virtual time a chat asked only 155 donors before it gave up. Each knows what it and a few others hold.

**Cause.** Donors have no index among themselves, so a chatter must ask one after another.

**What was tried.** The search now moves on as soon as a donor has answered, and not after a second. If donors answer at once, a chat then asks about 555 of 600, or 850 of 5,000, at the price of more handshakes. Far donors make that fewer.
Asking 32 at a time would cover five times as many, but thousands of stuck chats would then fill the four places that each donor has for visitors.
So the search now widens by one for each donor that knew no holder, up to a quarter of the node's connections, and goes back to six when a donor turns it away. In virtual time a chat then asks all of 600 donors, and about 3,900 of 5,000.
That still misses about 1% of lone holders among 5,000, and more if they are far. It has not run in a crowd. Only an index such as a distributed hash table would close the gap, and that has not been tried.

**Meanwhile,** raise `--patience`, or send the message again, since the search goes on among donors that it has not asked lately. An operator should run the tracker and the seed on different machines.

**Test.** `TestASearchWithoutTrackersOrSeedCoversThousandsOfDonors` and `TestASearchNarrowsWhenADonorHasNoRoom` hold what was gained, and `TestASearchWithoutTrackersOrSeedMissesNoDonor` shows what is left.
