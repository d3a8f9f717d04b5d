# On a thin uplink, a chatter's uploads starved its own chat, beside an idle seed

**Fixed.**

**Found by** an outside test at the system's limits. It was a regression since 56a64e4b.

**How it showed.** Of twenty first chats on lines of 4 Mbit/s down and 256 kbit/s up, up to 9 failed with `no reachable holder`, while the seed was three quarters idle. With `--private`, all were answered within 90 s.

**Cause.** The uplink's rate never fell below 0.6 Mbit/s, so requests and acknowledgements were queued or lost. The governor could not see a queue that already stood when its peers were first probed. And chats expected at least a chunk a second of any neighbour, so they waited for thin ones.

**Fix.** The governor's floor, target and probes follow what the link has delivered. Chats leave thin uplinks alone while quicker sources fill the downlink, and a very thin one serves one peer at a time while its own chat fetches.
[The journal](../no-floor-above-the-link.md) has each step. The script now answers all twenty chats, in 83 s.

**What failed.** Commit b87aac5b only let the floor give way. No chat of the script was then answered within 170 s.

**Cost.** A thin uplink yields further to a housemate, and serves less while its own chat runs. Such a crowd still waits about half as long again as its downlinks need.

**Test.** `TestAThinUplinkIsUsedButNotFlooded`, `TestAThinUplinkIsAskedOnlyForWhatQuickerSourcesCannotSupply`, and the script of this name in `test/outside/open`.
