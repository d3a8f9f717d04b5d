# With neither a tracker nor a seed, a chat in a swarm of thousands can miss a rare slice whose holder is alive

**Open.**

**Found by** a review.

**How it showed.** In virtual time a chat asked only 155 donors before it gave up. Each knows what it and a few others hold.

**Cause.** Donors have no index among themselves, so a chatter must ask one after another.

**What was tried.** The search now moves on as soon as a donor has answered, and not after a second. If donors answer at once, a chat then asks about 555 of 600, or 850 of 5,000, at the price of more handshakes. Far donors make that fewer.
Asking 32 at a time would cover five times as many, but thousands of stuck chats would then fill the four places that each donor has for visitors. An index such as a distributed hash table has not been tried.

**Meanwhile,** raise `--patience`, or send the message again, since the search goes on among donors that it has not asked lately. An operator should run the tracker and the seed on different machines.

**Test.** `TestASearchMovesOnAsSoonAsADonorHasAnswered` holds what was gained, and `TestASearchWithoutTrackersOrSeedCoversThousandsOfDonors` shows what is left.
