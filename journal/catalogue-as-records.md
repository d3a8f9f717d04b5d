# Should the catalogue be a set of signed records?

**Decision, which stands.** No. The catalogue stays one signed snapshot. A union of records converges, but it gives another answer than today's tests demand in a quarter of their joins, and the rules that would mend that are the ones that it was to replace.
The snapshot's limits were [lifted without it](a-large-catalogue.md). The trial is commit c44dd8b0.

## The problem

Each change signs a whole snapshot, so a restored folder forks everything, and [no rule can choose the side](which-side-of-a-fork-is-stale.md). About 2,000 lines join forks, and they have bred 110 bugs. A study guessed that records would save 1,900 lines.

## The design

A *record* has a subject (a model's name, a ban, an invite, a seed), a value, the hashes of the records that it replaces, and a signer. A node keeps the union of all that it has seen.
A subject's *heads* are its records that no other replaces. With several, a ban, revocation or withdrawal wins, and two other values are a conflict. After a theft, the charter lists the stolen key's genuine records.

## The trial

The merge is a pure function of about 110 lines. On 500 seeds of 40 random steps, with forks, unions and thefts, every order and repetition gave the same state.

Then every test of package `publish` was run with a hook that turned each signed change into records. At each catch-up it compared today's result with the union of the sides. Charters were left out, since the root key signs those either way.

| catch-ups | count | the union agrees | it differs | today's refuses, and asks |
|---|---|---|---|---|
| no side chosen | 119 | 83 | 26 | 10 |
| `--keep mine` or `--keep swarm` | 42 | 17 | 21 | 4 |

The 26, by their first cause:

| count | what the union does | judgement |
|---|---|---|
| 5 | releases a version that the other side had cancelled or given up while it was staged | wrong: chats get it |
| 2 | takes what a retired key has signed | wrong |
| 1 | goes on trusting the seed that a move left behind | wrong: it is an anchor |
| 6 | drops a newly staged version, or keeps one that was released | wrong, but only a loss of work |
| 3 | keeps or drops a licence | small |
| 3 | reports two versions of a name as a conflict | as designed; today one side's wins |
| 6 | differs on a waiting replacement, or on a repeated `enrol --everyone --remove` | the replay's fault: it cannot see the command |

Nearly all of the first 17 come from one fact: subjects are not independent. A release touches the staged version and the released one, a move touches two seeds and a ban, and a key's retirement touches everything.
Better subjects would mend some, but each such rule is one of today's again. Records also have no way to dismiss a side, which half of the `--keep` cases need.

## What would have stayed in any case

These are reasoned, and were not tried.

| case | what it takes |
|---|---|
| A restored folder's records do not name a ban that it never saw. | Nothing proves that no other record exists, so a tracker must still catch up and confirm. |
| A stale folder publishes a name that has since been withdrawn, and silently loses. | Commands must still ask the swarm before they sign. |
| A stale folder signs a discard, and the other side lists that version again. | Here the restriction must lose. |
| A stale operator declares a theft, and omits genuine bans. | Nothing tells those from the thief's, so a person must still look. |
| A replacement waits for a seed that has its file. | That is today's held-back catalogue, under another name. |
| A newcomer needs every record to know that it has all. | Signed checkpoints, which are snapshots again. |

So the aim of 9,700 lines in `internal/model` was missed, by either road. A rewrite might save about half of the 2,000 lines; that is an estimate.

## The wrong guess

An earlier reading expected the hard cases to be bans and revocations. Where no key had been retired, the union agreed on every ban and revocation that the operator had typed. It was staging that it got wrong.
