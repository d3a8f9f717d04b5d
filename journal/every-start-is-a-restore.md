# What a server may do before it has heard from the swarm

**Decision, which stands, except that `host` no longer [takes a newer catalogue into the folder](only-what-the-operator-accepts.md).** Every start of a server counts as a restore, until two donors have borne its folder out, or the operator has said there who may do what. Until then it signs for no publisher. A takeover asks every donor that it knows, and stops if nobody answers, or too few enrolled donors do.
What is signed all the same in a stale folder is suspended as soon as the swarm is heard, and taken back by the join.

## The problem

[An outside check](outside-check-7.md) left two wrong answers open. A server on a rolled-back disk signed for a publisher whom the operator had revoked, since a snapshot keeps the file times by which a restore is noticed, and the publisher's own donor was enough for the tracker to catch up. And a successor that had been away began from its old catalogue.

The first fix of the second, 4f1a88c6, listed the models before the takeover. That asks the trackers and the seeds, which are gone whenever a takeover is needed, and it succeeds if nobody answers. Its test had left the old server running.

## What cannot be fixed

Take two histories. In one, the server is switched off and on. In the other, its disk is copied, the operator revokes a publisher, and the copy is put back. Afterwards every byte on the server is the same in both.
If the members who heard of the revocation are away, so is every message that it gets: donors that were off at the time, or that the publisher has made with the public invite, say the same in both. So a server that ever signs after an unattended restart also signs in the second history.
A majority does not help while names are free. The same holds for a successor, and for [a tracker's confirmation](when-a-catalogue-is-confirmed.md).

So the choice is how much evidence to ask for, and what to do when it was wrong.

## The options

None has a speed. Each was judged by the histories that it gets wrong.

| a restarted server signs for a publisher | wrong when | cost |
|---|---|---|
| once its tracker has caught up (before) | no informed member connects within 25 s of the publisher's donor | none |
| once its tracker is sure | none connects within two minutes | none |
| **once the tracker is sure, and has two donors** | that, and a second donor is stale or false | A swarm with one donor needs the operator after each start. |
| only after a command by the operator | a running machine's memory is rolled back too | Every reboot stops all publishers until the operator is back, which is what they were meant to spare. |
| by a counter outside the data folder | the whole machine is rolled back | |

A folder that does look copied keeps the fourth rule, since it has the evidence.

| a successor whom nobody answers | |
|---|---|
| goes on (before) | Newcomers got a withdrawn model. The donors that knew better refused the takeover, and so never talked to the new tracker. |
| **stops, unless forced** | A swarm in which nobody answers has little to take over. After `--force`, a donor that refuses the catalogue tells the tracker that it names, which suspends the version and asks for `catch-up`. |

Asking the donors for further donors was not built. Those that are online pass catalogues among themselves anyway, and one that is offline cannot be asked.

Joining such a fork without the operator was not built. It would sign on the swarm's word, and the suspension already prevents the wrong answer.

## A theft while the server is off

It leaves the same bytes as a rollback: the swarm has changes under the operator's key that the folder lacks. So the server must do one thing that is right for both. What helps is that *following* a change and *building on* it are separate acts. The swarm enforces a thief's change whatever the server does, so following costs nothing. Only a signature makes it harder to undo, and hides it from the operator.

| a folder that finds itself behind at a start | after a rollback | after a theft |
|---|---|---|
| takes nothing, and refuses to sign (56a64e4b) | The folder is stale until `catch-up`. | The operator is stopped, and told. |
| takes the changes, and warns (7549b3a9) | right | A script goes on signing on top of the thief's changes. So does the seed, for a publisher whom the thief has appointed. |
| takes them, and refuses to sign (ed313c81) | Chats and repair go on. The next change needs one `catch-up`, which asks nothing. | The operator is stopped, and told. |

A restore from a backup is different, since the copied files show it, and the operator who made them expects changes. There ed313c81 only warned, so that `host` was enough. Undoing what it had taken then went wrong in seven ways, and the first row is the rule again.

## Why the tests failed on a busy machine

The tests of these commands once failed 9 times in 189, in their set-up, and their logs were not kept. Starving them shows one such failure: `join` waits a fixed time for a tracker, as `status` does, and gives up.

| the tests' share of a core, with the race detector | failed |
|---|---|
| 20 tests at once on one core | 0 of 23 |
| 3 at once, at `nice 19` beside a spinning process | 0 of 2 that ended |
| 8 at once, at `nice 19` beside two; a swarm then takes two minutes to start | 1 of 2 that ended |

So the limits stay. They are what a user waits for a dead tracker, and a machine that runs the whole suite is far from that load.

Repeating them did show one real race, once in 152 tests. A command saves the catalogue, and then the note by which a copy is told from the original. A seed that read in between took the folder for a restored one, and announced a replacement whose file was away. That answer is now asked for again under the folder's lock.

## The long walk

`go test ./test -run UndoesAChange -walk.rounds 12 -walk.seed 31` passed at cae19238, on two busy cores: 144 steps of the guide in 747 s, and 204 with haste and killed commands in 1,335 s. It runs the tracker and the seed apart, so it tries `catch-up` and the joins, and not what `host` takes by itself.

## Wrong guesses

- **That `host` could simply take a newer catalogue at each start.** A theft while the server is off then looked like a rollback, and raised no alarm. An alarm alone did not do either, since it stops no script.
- **That a folder which looks copied was just restored.** It looks so until its next confirmed change, which after a move or a `chown` may be months away, and a theft in that time raised no alarm. So the copy now explains changes only at the first start that hears from the swarm, and only until two donors have borne it out.
- **That any change of the folder shows the operator's hand.** The seed signs its own address and interim catalogues, and a publisher's donor can bring a catalogue that is newer than the snapshot but older than the revocation. So only a new nonce counts, and one that came from the swarm does not.
- **That this rule would make the detection of restores needless.** See [what each mechanism is for](what-the-forks-code-buys.md).
