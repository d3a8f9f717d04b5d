# Should the catalogue be a set of signed records?

**Decision.** Not as first proposed, and nothing is built. A plain union converges, but it does not remove the hard cases: five of today's rules come back as rules about what a record's signer had seen.
The size limits do not need it, so lift those first. Then try the design below as a pure function, and keep it only if it passes the present tests of forks and thefts. All of this is reasoning, with no measurement, and no second reader has tried to refute it.

## The problem

Each change signs a whole snapshot, so a restored folder forks everything, and [no rule can choose the side](which-side-of-a-fork-is-stale.md). The snapshot also holds at most 18 profiles of large models and 3,200 invites.

## The design

A *record* has a subject (a model's name, a ban, an invite, a seed), a value, the hashes of the records that it replaces, and a signature. A node keeps the union of all that it has seen.
A subject's *heads* are its records that no other replaces. With one head, that is the value. With several, a ban, revocation or withdrawal wins, and two versions of a name are a conflict that fails explicitly.
The state is a function of the set, so order and repetition cannot matter.

Each opening of a restored or moved folder is a new *writer*, with a random id. A writer's records form a hash chain, and each record also names the tips of the other chains that its writer had.
A node takes a record only after all that it names. Nodes compare tips, and send what follows them, so a ban is one record of about 300 bytes.

## Attempts to refute it

| case | what goes wrong | what it takes |
|---|---|---|
| A peer leaves a ban out. | Within a chain, the gap shows. But a restored folder's chain does not name a ban that it never saw, so a newcomer that is shown only that chain finds it complete. | Nothing can prove that no other tip exists. A tracker must still catch up and confirm, and `host` must sign a record that names every tip that it hears. That is `catch-up`, without its questions. |
| A folder cannot tell that it was restored. | It continues its chain, and two records share a place. | Identify records by hash alone, so that a chain may branch. Writers' ids then add nothing, and should go. |
| A stale folder publishes a name that has since been withdrawn. | The withdrawal wins, silently, though the operator meant to publish. Today the command is refused. | `publish` must still ask the swarm first, and `status` must list the records that have lost. |
| Both sides publish a name. | Every chat with that name fails until the operator chooses, and the operator may be gone. Today nodes keep the side that they have. | Both versions stay listed and repaired, and answer to `NAME@VERSION`. A running conversation keeps its own. |
| A stale folder signs a discard. | If it means "all retired versions", it deletes last copies that its signer never saw. | It names versions by hash. Even so, the other side may have published one again, so a concurrent listing must beat a discard. There the restriction must lose. |
| A stale folder lifts a ban that the other side lifted and imposed again. | Nothing: it replaces only the first ban, and the second is still a head. | This is what `nonce` does today, and it comes free. |
| A donor is revoked by its id on one side, and given a new enrolled invite on the other. | Those are two subjects, so no heads compete, and the invite lets the revoked donor in. | An invite readmits only if its record descends from the revocation. That replaces `generations`, but the state is no longer a function of each subject alone. |
| Each side removes a different one of the two enrolled invites. | The union has none, which means that strangers' copies count again. | "Enrols" must be a subject of its own. Every rule across subjects needs the same search, and so does every limit: two valid sets can have a union that is too large. |
| A thief signs records. | "A restriction wins" lets the thief withdraw and ban everything, and sign without end. The charter must then take records *out*, so the set no longer only grows. | The charter names the genuine tips, and all else under that key is void. But a stale operator's tips omit genuine bans, and nothing tells those from the thief's. That question remains for a person. |
| A replacement waits for a seed that has its file. | The seed holds no signing key, so it cannot sign the release. | The operator's `host` signs it later, which is today's held-back catalogue under another name. |
| 50,000 enrolments, and years of changes. | A newcomer needs every record to know that it has all: 15 MB and 50,000 signatures before its first chat. | Signed checkpoints, which are snapshots again. A record from a fork older than the checkpoint must still be merged, so tombstones stay. Enrolments should be certificates that their donors carry, outside the set. |
| Programs of protocol 14. | They read only snapshots, and refuse one that does not descend from their own. | A snapshot is signed beside the records until 14 is dropped, so the code grows before it shrinks. |

## What follows

The merge holds. "No ban is undone" holds for a node that has heard of the ban, as today. The saving is smaller than the 1,900 lines that were estimated, since asking before signing, confirming, held-back releases and the questions after a theft all stay.

1. Move profiles beside the manifests, and enrolments into certificates. A short change already travels as a patch. So that lifts the worst limits with no new merge, and a newcomer's download stays small.
2. Have `host` run `catch-up` by itself whenever that has no question to ask. That is most of "`host` is enough after a restore".
3. Only then write the merge of a hash graph as a pure function, with the rows above as its first tests.
