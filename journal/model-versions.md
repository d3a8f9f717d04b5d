# Which version a name stands for

**Decision.** A conversation keeps its version, and a new one gets the listed version whenever any tracker answers. Every reply names its version.
This stands. The first rule asked for a tracker that had caught up, which was wrong: see [the correction](#not-ready-is-not-offline).

**Problem.** A node kept only the manifests that its catalogue listed, and answered from whatever catalogue it had. That broke three things, each now a test in
`test/versions_test.go` or `internal/peer/donor/obsolete_test.go`:

- After a replacement, a cached prompt got the old weights' reply and exit status 0. It needed nothing from the network, so it finished before the tracker's greeting.
- A chatter that had pulled a whole model lost the use of it on hearing of a withdrawal, because the slices were still there and the manifest was not.
- A mistyped `withdraw` had every donor delete its copies within 2 s.

The first wants us to prefer what is new, and the second what is here. So the question is who wins when.

## The rule

A conversation keeps its version. A new one gets the listed version if a tracker answers within 2 s, and otherwise the newest whose dense weights are here.
Whenever the version is not surely the newest, the user is told which it is.

**Offline, with the old version whole and the new one partly here.** We weighed three rules, by reasoning and not by measurement.

| rule | what goes wrong |
|---|---|
| the newest only | someone who pulled everything for a journey, and then said hello to the replacement, has nothing |
| whichever is more complete | a tracker's short outage turns a daily user of the new version back to the old one, even for prompts that are cached |
| the newest, then older ones if it fails before its first word | the fallback can cost one wait of 60 s |

We took the third. `NAME@VERSION` and `--offline` both skip the wait. Online there is no fallback, because a script that reads only the exit status would take an old reply for
the new model's; the error names the version that is all here.

**Conversations.** Chat programs name no conversation, so pinning in the `run` command would have left the API out. The node remembers a digest of the user's messages and its own reply
for the last 4,096 replies. A key without the reply would confuse two conversations that both began with "hello". This memory does not survive a restart.
The price is that a conversation fails once it needs a slice of a replaced version that it lacks, since nobody serves those.

**The wait.** It is paid only by a node that already has a manifest for the name; fetching one brings the catalogue anyway. Our first version always waited the full 2 s when the
trackers were dead, which was nine tenths of a 2.2 s chat on loopback. It now ends once a fresh dial to every tracker has failed, and is not repeated for a minute.

**Trust.** A retired manifest is saved with the last catalogue that listed it. Trusting any manifest in the folder would have been shorter, but a folder can be reused for another swarm.

## Not ready is not offline

The first rule took "no tracker confirms the catalogue" for "offline", and a tracker confirmed only once it had caught up with the donors. That takes 25 s after each start, and
for ever in a swarm with no donor. So a chatter that had the new catalogue, with the seed in reach, answered with the replaced weights, and the APIs gave no sign of it.
After `rotate-key --stolen`, the replaced weights were the thief's. Our tests missed it because their trackers started with `--new-swarm`, and the storm took any version's reply as right.

One flag had been answering three questions, which are now apart.

| question | answer |
|---|---|
| Can the listed version be fetched? | Any tracker is talking. Before a replaced version answers, the trackers are dialled again, even if they failed a moment ago. |
| Is this catalogue the newest? | A tracker has caught up, or has a seed in touch that knows no newer one. Without the second, each `run` in a swarm with no donor waited 2 s in vain. |
| May the tracker give orders? | It has caught up, as before. |

We also weighed never falling back before the listed version has failed. That costs an offline user with the whole old model a minute for every chat, against the third promise.

**A thief's version.** The root key's charter now lists each stolen key, and a retired manifest is *disowned* if the last catalogue that listed it was signed by one.
Our first idea was to disown the catalogue's versions after the operator's last, but a thief can sign any number, and a node that is behind would take a low one.
So everything that the key signed is in doubt, except the manifests that the operator listed when replacing it. The price is that the operator's own older versions need `NAME@VERSION` too.
A conversation with a disowned version goes on with the listed one.

**The APIs.** OpenAI puts the resolved version in `model`, but programs compare that field with what they asked for. So it changes only for a retired version, where being noticed is the point.
A header alone would not do, since a long wait sends the headers before the version is settled.

**The tests.** Trackers now start as the guide starts them, unless the test needs donors. The storm records each change of the catalogue, and what each chatter knew just before a turn.
The reply must be that of the version which it names. A version that the chatter knew to be retired must say so, must not be the thief's, and must not answer while a tracker is in reach.
A trial also replaces a model just after all trackers have restarted.

## Donors

Slices of no listed model stay readable, and count as room for promised copies, but [their last copies do not give way](bugs/lying-tracker-displaces-withdrawn-model.md). The trackers need not know: when the model is published again, the donor reports them as it
would after a restart, and no byte moves. They go after a week.

## Piped input

`run` now reads standard input to its end whenever that is not a terminal. Giving up on a pipe that stays silent for a few seconds would spare a script that leaves one open, but would
drop the text of any slow producer, and a first token here can take an hour. After 3 s it says what it is waiting for.
