# No floor is above the link

**Decision.** An uplink's lowest rate, its target queue, its bursts and its probes all follow what the link has delivered, and a first upload grows only as it is acknowledged.
A capacity that was only a guess is dropped at the first standing queue, and one that goes untested is forgotten. This stands.

## The problem

Twelve first chats on lines of 8 Mbit/s down and 0.5 up, with buffers of 1 s, beside a seed of 100 Mbit/s, had a p99 excess of 569 s on virtual links. A perfect swarm has 0.8.
[The bug's page](bugs/thin-uplinks-starve-their-own-chats.md) blamed the floor of 0.6 Mbit/s. We logged the governor's beliefs five times a second beside the true queues, and the floor was one of several causes in a row.
