# When a catalogue counts as the newest

**Decision.** Every start of a tracker but a swarm's first is treated as a restore. A chatter dates a confirmation from a question of its own. A server that has heard of a conflicting catalogue suspends what that has revoked, banned or retired. This stands.

## The problem

A tracker doubted its seed only if a file's time of change showed the operator's folder to be a copy, which a snapshot does not. Without a seed, it took 25 s with any one donor for the word of the whole swarm. A chatter dated a message by when it read it. And a restored server that had forked went on obeying its own catalogue, while it reported the swarm's.

## The tracker

| who is in touch | it confirms |
|---|---|
| the operator's seed and two donors, with most of the enrolled ones if there are any | once it has caught up, after 25 s |
| the operator's seed | after two minutes; but after a takeover, not until most of the enrolled donors have been in touch |
| most of the enrolled donors and at least three, or donors in eight networks if none is enrolled | once it has caught up |

After standing still for 10 s, it confirms nothing for 15 s, in which dead sessions show. It also confirms nothing while [a newer catalogue may be arriving](#claims).

Only `--new-swarm`, or a `share` that has just made the swarm, [counts as a first start](bugs/snapshot-from-before-the-first-start-confirms-at-once.md).

Recording a counter outside the data folder was rejected, since a snapshot of the machine takes that back too. Never confirming without a donor was rejected, since `share` usually has none.

A seed with a new id signs itself in once a tracker has caught up, or after 40 s. The full two minutes would outlast a newcomer's patience in a swarm with no donor, and the suspension below makes a late fork harmless.

## Which seed

The operator's seed is the first in the catalogue, one at its address, or one on the first tracker's machine. A new seed [takes the first place if the server is gone](bugs/server-that-moves-to-its-second-tracker-confirms-nothing.md). A spare has a copy of the folder and its key, and hears of changes only from the swarm. Three rules were built before this one.

| rule | why it failed |
|---|---|
| A seed says whether its folder looks copied. | A spare signs itself into the catalogue, and from then on looks like an original. The script still showed the bug. A moved server looks copied for months. |
| Every seed that the tracker has met must be in touch, or else no donor may have gone with the missing one. | A restart forgot the seeds, and the stale version was confirmed in 26 s. And a healthy server confirmed nothing once its spare and one donor were off. |
| A swarm's only tracker needs no seed while it has one donor, or later, all the donors that it had. | A change can go round it, through donors that were off at the cut. |

The second shows that a rule which treats all seeds alike must either trust a lone spare or doubt a lone server. So a fact has to tell them apart, and the catalogue's order is one that every tracker has.
The seeds' order alone was not enough: earlier programs listed a seed with a new key last, and a server may move to its spare. It is still wrong if the operator signs in the spare's folder while the first server runs on, cut off.

## Claims

A Hello's version is only a number, and any member could name a huge one. So each network is heard out once for each of the tracker's versions, for 195 s, which is when a long frame is given up. A delivered catalogue ends its claim, whatever came of it.
Catalogues that share a thin link hold each other up, so the time is multiplied by the networks that still owe one. Eight of them are heard for as long as they insist, since eight are believed in the other direction too.

Tying a claim to its session failed: on a choked link the sessions fall silent, and the stale version was confirmed after 97 s.

## The chatter

The first idea was to date a tracker's `State` from the latest ping. That fails, because a tracker also sends those unasked, so one that waited out a pause would pass for the answer to a new ping. The second was to notice gaps between messages, which misses a backlog that trickles in. Answers to queries come in order and can be matched. So a chatter adds an empty query to each heartbeat that it sends, and any answer counts from when its question was asked. Trackers of earlier builds answer that too.

## A rival

Taking the rival in place of the server's own catalogue would undo the operator's changes, and would let a thief delete models. So nothing is unlisted: the tracker names no holder and gives no manifest, and the seed uploads nothing. A ban or a retirement counts only if the history shows that it was made since the fork, or has lost the fork. No node guesses [which side is the stale one](which-side-of-a-fork-is-stale.md).

## What it costs

After a restart, replies are marked unconfirmed for 25 s, or for two minutes with fewer than two donors. In a small swarm they are also marked for as long as the operator's seed is away. Meanwhile a process waits 2 s before its first new conversation, and then at most once a minute. While no tracker answers, the others wait 0.3 s. Repairs and `leave` wait for no confirmation. A chatter's heartbeat and its answer are each about a dozen bytes longer.

A server that is rolled back while everybody who knows better stays away for two minutes still confirms its catalogue. Nothing could tell it otherwise.

## A tracker that has long been unable to confirm

A chat or a pull waits up to 2 s for a confirmation. With the seed away and no donors none can come, and a running node waited all the same, once a minute. That was why `make household` missed most of its bars:
a slice took 4.8 s instead of 2.8, and a rate over 20 s was a tenth low. Now the wait ends with the tracker's next answer, if it has caught up and has already been in doubt for those 2 s.
Ending it at any unconfirmed answer was rejected, since a tracker is also in doubt while its seed hands it a newer catalogue.
