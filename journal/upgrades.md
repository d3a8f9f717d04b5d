# Upgrades that lose nobody

**Decision, which stands.** Messages keep their untagged fields, and grow only at the end. Tests pin each field's bytes, real folders of earlier builds, and a swarm that mixes two builds.

## The problem

Three of the first four changes to the protocol shut out every donor that had not upgraded, and donors are unattended. The package's comment promised that a message could gain a field.
That was half true: an old reader skipped a new field, but a new reader refused an old frame that lacked it. So every new field raised `OldestVersion`.
Nothing pinned the bytes either. With two fields of `Request` swapped, every test passed, since each used one codec at both ends.

An operator who upgraded from a123d0f was told to run `kestrel init`, which answered that the folder already held a swarm.

## How a message grows

These were weighed by reasoning.

| option | against it |
|---|---|
| Tagged fields, as in Protocol Buffers | A byte more for each field that is set, and a new codec under every message, including those of the busiest paths. The limits that the codec checks as it reads would move into a second pass. |
| A length before each item of a list | A byte for each ask and each source, to allow what a trailing list allows for nothing. |
| Each end codes for the other's version | Every writer must know its reader, and a tracker could not code a message once for many peers. |
| **Optional fields at the end** | A new field's zero must mean what the message meant before. A field for a list's items is sent as a second list. An enumeration cannot gain a value. |

It changes no byte of an existing frame. `Hello` and `Status` gained the versions in this way.

## How the frames are pinned

Our first thought was to pin the hand-written sample of each message. But a sample whose neighbouring fields are both zero, or both true, still passes when they are swapped, and samples lag behind new fields.
So the test walks each message's type, and pins one frame for each field, in which only that field is set. A new field is covered without anyone remembering it.
Each older version's file is read in both directions: we must decode its frames to the same values, and our frames must begin with its bytes.
Swapping two fields of `Request` now fails two tests.

What lies beneath the frames has a fixed size, and is pinned beside its code: a stream's opening, the certificate's extension, the governors' probes, and the datagrams of a tracker's session.
Those cannot grow. A change to one shuts older peers out, though the extension still lets each end say which is too old.
Datagrams carry no version of their own. A session ticket holds the tracker's version, so an upgraded tracker sends every peer back to one handshake, where the two are compared.

## Folders

A node's folder is marked by an empty file named after its format. We chose a name over a file's contents, because a flipped bit in a number could lock a volunteer out of sound weights.
The mark only keeps older builds out. The code that moves files looks at the files themselves, so it resumes after a crash, and after a visit by a build that knew nothing of marks.

The folders of 55b2be3 needed no new code, but nothing had shown that. `test/testdata/folders` now has folders that the real program left.
Carrying a123d0f's swarms over would mean inventing a root key that no volunteer's invite names, so they get instructions instead, and a test follows those instructions.

Reading the code found one more way to lose something. An older `kestrel publish` would have read a newer catalogue, ignored a field that it did not know, and signed the catalogue without it.
For the list of enrolled donors, that would have let strangers count again. It now refuses.

## The mixed swarm

A second copy of the source would go stale, and a switch in the product would ship. So `TestASwarmIsUpgradedNodeByNodeUnderLoad` builds this source with a few edits, through `go build -overlay`.
In that build every message has one more field, a frame of an unknown kind precedes every other, the catalogue has one more field, and the slices move to another folder.
The test upgrades four donors, the tracker, the seed and a chatter, with two new chats fetching at each of the first six steps. All twelve replies must be right, and every donor must end with the very files that it had.
It takes about 45 s. With the codec's one new rule taken out, it fails at its first step: the newer donor never counts.

What it cannot show is a change of meaning that keeps the bytes. Only running an earlier release against the new one would, and there is none yet that can talk to this one.

## A wrong guess

We expected a donor of a123d0f to count at once in the new swarm. It has every slice, so it can be given no trial, and it waits out the [ten minutes of probation](established-donors.md). The guide says so.
