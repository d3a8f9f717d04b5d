# A chat gets nothing from holders whose uplinks are very slow, or have just become slow

**Open.**

**Found by** an outside test of the network's fixes. The bug is older than they are.

**How it shows.** With the seed down, a chat fails after a minute with `no reachable holder`, and has no chunk. It happens when every holder has 64 kbit/s, though a chunk then needs only 33 s. It also happens when every holder's uplink has just dropped from fast to 160 kbit/s.

**Cause.** Not traced. The floor of a sender's governor is 0.6 Mbit/s, so it may be flooding its own link.

**Test.** No Go test. The script of [a related bug](slow-holders-are-hung-up-on.md) shows it with `KBIT=64`, or with `--sudden`.

**Meanwhile.** Raise `--patience`, and keep the seed running.
