# Where full donors have moved to a new swarm with the same model, no spare copy makes way for a repair

**Open.** It loses nothing, and is a cost of [sparing an earlier swarm's copies](leave-trusts-another-swarms-witness.md).

**Found by** an outside test of the swarm's core.

**How it showed.** The operator began a new swarm, as the guide says for a stolen root key. Two of eight full donors died, and 6 to 10 slices stayed at two copies beside 45 with four or five. `status` said `no room`, and asked for no disk.

**Cause.** A donor evicts no slice that it fetched for an earlier swarm, and the tracker is not told which those are.

**Fix.** There is none. Witnesses in the new swarm are no copies for the old one, and a donor cannot tell a swarm that has ended from one whose trackers are down. Evicting on their word deleted the old swarm's last copies.

**Meanwhile.** Add disk. Or, if the old swarm has ended for good, have each owner stop the donor, delete that swarm's folder in `donor/swarms/`, and start it again. The slices that the new swarm lists stay, and the rest go after a week.

**Test.** `TestASurplusCopyThatAnEarlierSwarmListsMakesWayForARepair`, which is expected to fail.
