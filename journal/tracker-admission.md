# Who gets a place on a tracker

**Decision.** A network may have any number of peers until the tracker has 60,000. Then a newcomer takes a place from the network that has the most, idle chatters first. Whoever is turned away is told why. This stands.

## The problem

A /24 could have 256 sessions, whatever room there was. A carrier puts thousands of customers in one. With 270 idle peers behind one carrier's NAT and the seed away, the tracker hung up on the rest without a word, so their chats failed and `doctor` blamed their firewalls.
A second limit, of 1,024 connections from a /24, was waiting behind the first. Now all 270 are admitted, a new donor joins, and three of three chats work.

## Options

None but the last was built.

| option | verdict |
|---|---|
| a higher fixed limit | It is wrong for the next carrier, and lets fewer networks fill the tracker. |
| a share of the free places, as volunteers' connections have | It displaces nobody, so a carrier's idle chatters keep out its donors for good. |
| equal shares, enforced only when full | Chosen. The largest network is found in constant time, and at most 1,024 of its peers are compared. |

## Details that mattered

- **The place is given at the Hello,** and not when the connection opens. The role and protocol are known then, and `status` and `doctor`, which send no Hello, work on a full tracker.
- **Among equals, only an idle peer gives way.** Otherwise two networks would take places from each other for ever. A displaced peer waits 15 to 30 s, and a newcomer is not idle for a minute, so each place changes hands at most once a minute in that way.
- **`Full` is a new kind of message,** and not a new reason in `Denied`. An older peer would have told its user that it was banned. It skips the new kind, and sees a hang-up as before.
- **Being turned away is not final.** A ban ends a command at once, but this does not, so a stand-in or another tracker can still serve it.
- **Only datagram sessions lost the limit of 1,024.** TCP and QUIC connections keep it, or one network could take all of the 6,000 descriptors. One address still gets 256.
- **A network's rate limits grow with it,** by one allowance for 2,048 peers. That is an estimate from the load test, where 50,000 peers use about 1.5 cores, and was not measured with a real crowd. It stops at four, since peers can be made up.

The cost: an attacker with a whole /24 or /48 can now use a tracker's free room, and the memory that goes with it, until others need it. The capacity of 60,000 is a fifth above what the load test covers.

## A server's second address

QUIC and datagram sessions answer from the address that was dialled, but the governor's probes left from the machine's default one. The peer's NAT dropped them, and the governor never sped up.
They now leave from the connection's own address: 100 MB takes 1.3 s from either address, and took 16.4 s from the second (medians of three).
