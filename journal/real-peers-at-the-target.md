# Real peers at the target's size

## The question

Do three trackers and one seed, with their default settings, carry the whole target: 3,000 donors, 10,000 chatters who came earlier, and 10,000 who arrive in 30 minutes?
Is every reply right, and does no turn fail, when the seed and each tracker are killed at the peak? If something saturates, what is it?

One machine cannot say. With 96 nodes on three cores, a chatter in a turn took 0.03 cores and 14 MB, a helper 0.01 cores, and a chunk about 270 µs in all.
The target's peak is some 500,000 chunks a second among 19,000 processes, which comes to about 200 such cores and 400 GB. The load test has make-believe peers, and no seed.
The simulation has no sockets, locks or processors.

So we rehearse with a tenth of the swarm on a tenth of the machines, which shows how many the whole needs, and then run the whole on that many.

A second question came up during that run, in which the seed had all 4,000 of its connections and used 0.9 cores, under one lock. Where does it break if the crowd comes faster, and what happens to such a crowd when every tracker dies?
That takes over 4,000 chatters at once, and so about 20 machines, for five minutes.
