# `share` read a web model at full speed, past `monthly-cap`, and counted none of it

**Fixed.**

**Found by** an outside test of the network.

**How it showed.** Under caps of 20 MB a month and 8 Mbit/s, `share URL` fetched 68 MB within 7 s. The month's count was then 38 kB.

**Cause.** Limits and counts belonged to nodes, and publishing reads with a web client of its own. `publish URL` did the same.

**Fix.** Each 64 KiB that publishing reads passes a `limits.Download`, which keeps to `max-download` and adds to `traffic-publishing.json`. Every process counts that file in the month's traffic, so the watch that already ended a publish at a pause now ends it at the cap. The count could not go in `traffic.json`, which belongs to whichever process has the volunteer's folder.

**Cost.** One more small file in the data folder. The same case stops after 22 MB, since the sockets read ahead. A model that does not fit in the rest of the month is stopped at the cap, and not refused at the start.

**Test.** `TestPublishingAWebModelKeepsToTheOwnersCaps`.
