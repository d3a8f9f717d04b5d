# Leads that nobody has followed up

Outside tests and reviews left these suspicions. None has a page in [the journal's bugs](bugs/README.md), and a later fix may have removed some.
Those that say *seen* happened on the real programs, mostly once. The rest come from reading the code. Show a lead before you fix it, and then give it a page and take it out of this list.
The outside tests since 82c33128 have [pages of their own](README.md#leads-of-outside-tests).

## Copies, repair and leaving

- In a short storm, one turn took 69 s after its version was replaced, and was answered rightly (seen).
- Surplus copies now go before a retired model, one eviction for each needy slice in a round. Large slices therefore wait while small ones are evicted on every donor (seen: 17 s for seven slices of 1 MB, among spare copies of 21 kB).
- A donor's time of owing runs on after an order is called off, so ten minutes later a new slice should no longer wait for its free room. That can cost a retired model only its spare copies.
- Copies that use room which needier slices cannot use should displace a retired model even where a surplus copy could be evicted. That too spares its last copies.
- The search among the slices of one priority ends after 32 misses in a round. Where most fit nowhere, the others should be copied at a trickle.
- Where nobody was trusted, disks ended 51% to 62% full, since spare copies are made while a model's first three are still arriving (seen).
- With a retired model on full disks, up to 15 slices stayed at two copies for 30 to 50 s beside surplus copies, since orders kept going to donors that offered the room of last copies again (seen).
- A donor asks the witnesses for retired slices one after another, so among hundreds of far donors that search should outlast its order.
- While a donor withholds the room of a retired model, which lasts up to ten minutes, a lowered cap sheds listed slices without looking for retired spare copies again.
- A tracker remembers the holders of only four retired versions, of all models together. Beyond that, a chat depends on what donors know of each other.
- `leave` deleted nothing for over a minute while all live donors were full, probably waiting for a dead donor that had had room (seen).
- While a listed manifest is missing, `leave --delete-replaced` should still need witnesses.
- A donor that changes network keeps its old one in the tracker's count until its session ends.
- A seed called a slice damaged for a moment, when a command had deleted `HASH.chunks` just before the seed took up the new catalogue (seen).
- In one outside storm, 73 of a chatter's files went at a remount after disk errors. The store logged no deletion, so the file system's own repair is suspected (seen).
- On disks with 2% to spare, one outside storm did not reach three copies in 90 s (seen).
- A web origin's proofs take up to three requests for each expert, so a large `leave` should meet a hub's limit on requests.
- A stranger can make a seed read 512 MB a second, and send 3 Mbit/s of proofs outside the upload queue, for each network. Only `max-upload` bounds that further.
- Under a lowered cap with no anchor, a slice whose two other donors are strangers that refuse to serve it is unreported by its one real holder for as long as they are listed.
- With no anchor, `leave` waits for all of its patience before it says so.
- A seed does not follow a retired version's file that is moved.
- Each round of shedding looks up the holders of every slice: 70 slices a second at 150,000, and 170 at 15,000 (seen).
- After a web server has sent wrong bytes, a donor asks for those slices of a listed model again only after ten minutes, so a lowered cap can lag that long behind a mended server (seen: nothing freed 130 s after). So it does for a `Retry-After` of 600 s.
- A damaged file whose manifest is lost is never put to an anchor by its hash. A restarted donor that is leaving does free it.
- A damaged file of a retired version that is found after a `discard` waits for the hourly sweep.
- A donor judges anchors by the newest catalogue that it has. If it and all of its trackers are cut off from a revocation, it still takes that donor's proof.
- One donor fills at 170 slices a second on loopback, whatever their size (seen).
- Donors offer the room of retired copies that no anchor can prove, so the tracker may plan a slice's first copy with room that is not there.
- A donor whose download fell to 20 kB/s delayed a small web model's three copies to 68, 124 and 126 s, against 64 s before [first copies had one window](off-the-seed.md) (seen). One donor's share has been capped since, and that was not timed. A seed that chats keep busy should have the same tail.
- A mirror deletes no other model's slices for a new version of its own, and only warns.
- With tight disks, 1,612 slices that have no copy and 30 chats, only 68 got one in ten minutes, of 340 that the seed could send (simulated).
- All web servers share one lane of each donor's first copies, so a slow one may hold up another's model.
- A full donor may lose staged copies while a donor with free room is resting after a failure.
- A halted donor counts as full, so it deletes a staged copy on its leader's order, with an anchor's proof, whatever room it has.
- A requester that never asks for a slice's last chunk keeps it "unsent" at a seed once the record expires, so repeats that can wait go on waiting.
- Three copies end 5 s after the roofline at 1 Gbit/s (seen). [The idle seed could send the last ones](passing-on.md).
- A tracker that restarts has [its savings for upkeep](upkeep.md) anew.
- A staged `real-launch` has only been simulated.
- On a starved machine with slow syncs, a repair behind a silent first tracker left 845 to 1,100 of 2,020 slices undone after 80 s, against 2 to 784 on 9144a3cb, in four pairs of runs (seen). On a tmpfs it took 32 s, against 36 s. The cause is not known.
- Where nobody is trusted, the storm's trial of halved caps takes no account of room, so a short storm can fail there (seen).
- In storms 280132 and 280134, one right `run` on llama.cpp, through a cache smaller than its model, took 23 and 15 s where 1 to 5 s is usual (seen). The cores had almost no idle time.
- A tracker cannot see a double of an import, so none makes way for a repair.
- No test bounds the seed's allowance of proofs from above.
- On a full disk, `export --move` says `no space left on device`, where C7 promises other words (seen).
- Orders and mirrors of a web model always count as having a source. A trial, or another tracker's order, is not raised to a repair.
- Off Linux, files have no marks, and proofs read through the cache.

## The scheduler

[A launch's front](second-copies.md), [carrier NAT](carrier-nat.md), [the end of a wait](endgame.md) and [thin swarms](thin-swarms.md) each end with what to try next.

- In a settled swarm, "vote for everything" [misses its bar](hostile-bars.md#after-the-usual-chat-had-become-faster) of 1.5 in `make hostile`, with 1.8 (seen). The other six such attacks are within a tenth or two of it.
- The crowd's bar in `make hostile` is set by one trial. At a launch it was 1.01 to 1.55 in four runs, and the attacks now reach 0.88 (seen).
- A peer that lies only about its uplink, or from six networks, should still [have a seed refer chats to it](referred-to-liars.md#not-tried), at up to a second for each slice.
- [Mean excess is above 9144a3cb's](thin-swarms.md#after-the-rules-were-narrowed) in `home-links`, by 4% over twelve seeds, because rare misses go first. In large swarm 316 it is 7% above, and why is not known (simulated).
- With a tiny flat model, 24 chatters and 25 Mbit/s downlinks, p99 excess is 1.2 to 1.6 times 9144a3cb's (simulated). One pair in the lab gave 0.9.
- The lab's timers lag more than with 9144a3cb, often twofold, on the same CPU in all (seen).
- A connection that a tracker relays for one stuck slice is then used for bulk. Trackers carried 1.9% of the bytes in a fifth of `release-night` (simulated).
- [A node that is short of CPU stops hedging and dealing altogether](late-work.md), which alone doubles a crowd's waits (simulated).
- A seed believes its chatters' stated uplinks when it decides that a crowd follows a leader.
- A chatter does not check a list of demand against its digest, so a lying tracker's list would outlive a change to an honest tracker. That can cost only time and download.
- Large swarms 303 and 305 lost 35 s between 9e2a28bc and fde48511 with a trial order at the seed (simulated). Which change did that is not known.

## A volunteer's disk

- Under a tight cap, `import --copy` can evict an old version's slices that were downloaded and are not in the file (seen). C10 allows that. It also leaves a disowned version, and any other model, in the file.
- Experts that a chatter fetched only for others could make a model the owner's at a guest's first chat.
- Three models and exports, in a cache with room for one expert, had turns of up to 18 s (seen). None failed or was wrong. In a repeat with turns of 14 s, no single download took over 0.7 s, so the time probably goes in the retries by which a chat and the exports share that room.
- `import` of one file and `import --copy` of an identical second file leave the copies first in line for eviction, since only the same file is forgotten. The first file is still imported and has the weights, so nothing is lost unless it is deleted afterwards. To forget it too would lose them when the copies are evicted.
- A mirror's `Retry-After` of over 8 s is not saved for later commands, and a mirror in the volunteer's own network is passed over without a word.
- On a full disk, `pause` fails if no node is running, and a chat takes 20 s to fail (seen).
- Another user's chat may evict the owner's unfinished slices. C4 lets those go first whenever room is needed, and no turn can use them, but I1 does not repeat that exception.
- `service install` refuses weights that the user can read only through a group or an ACL, and checks nothing while a linked drive is unmounted. A confined service should not see a `--config` file that has been replaced.
- Guests can still be shut out by a model that became whole with no mark of theirs, as when a fill ends after an upgrade.
- A donor that is moved while its drive is full keeps its old path in `.donated`, and an earlier build's `leave` leaves that mark behind (both seen).
- A chatter's first start syncs 16 times, one after another, before its first chunk. On a busy disk that took 10 s (seen). The spare files could be saved in the background.
- A snapshot that the system does not show can still cost a cache 256 MB an hour.
- A private machine's `pull` shows its sources what was missing.
- After a plain `import`, a cache that is over its cap should evict dense weights that another model shares before that model's experts.
- A failed sync ended three of four chats on llama.cpp, with an explicit error (seen).
- The writes of `export`, two looks that `import --copy` takes at a file, and the sync before a donor's proof have no time limit.
- In a cache too small for two groups of slices, a chat that needs a download waits for another chat's. On a GPU, a download keeps the model's turn.

## Versions and conversations

- If a newer version has only its dense weights here and the name is withdrawn, the APIs should still list only the bare name, with which new prompts fail although the older version is whole. B8 asks for that while a tracker is in reach, and the error names the whole version.
- A read-only data folder can record neither replies nor a gap. The restore of a backup that 82c33128 made is not noticed.

## The chat page and the terminal

- A message that fills all but one row of the terminal repeats its first line in the scrollback at each key (seen).

## Prompts, tool calls and the APIs

- Vercel AI's Ollama provider puts `max_output_tokens` at the top level, which is refused (seen). Ollama has no such field, and the refusal names it.
- A JavaScript schema with titles, whose keywords some program has sorted, is taken for pydantic's. The two are the same text, and [the reference](../docs/contributing/engines.md#replies) gives the rule.
- gpt-oss still reasons, at its lowest level, when a request asks for no reasoning. The model has no lower one, as [the reference](../docs/reference/api.md#the-chat-apis) says.
- A template that has a known family's signature is never searched for other tags, so a further family that borrows a signature should show its own markup as content.
- A pattern with `(?m)` is refused (seen). Under a class such as `\p{L}`, a model can write `ü`, but should be unable to write it as an escape.
- go-openai gives up after 300 lines that have no data, which should take 25 minutes of waiting for a first token.
- The dummy `context` of Ollama's `generate` is -1, which a client that reads unsigned numbers should fail to decode.
- Nobody has measured how often a trained model quotes a call with the real token, or means one that it spells. Others' reports show the first.
- A model may copy the "NAME: " that is put before an earlier reply which has a `name`.
- A NaN that arises and vanishes within one expert, or within a GPU's attention, is not seen.
- Llama's whole-answer `{"type": "function", "name": ...}`, a list of calls (even after `<|python_tag|>`) and a call with a trailing `;` fail the reply (seen). Nobody has measured how often Llama writes them.
- A call in plain text fails if words follow it, even words after a stop string.
- An earlier turn that has words and a call shows a model with plain-text calls a form that fails if it is copied.
- A spelled `<think>` with a real `</think>` leaves the reasoning in the content (seen; the reference says so).
- With a GPU or Apple's Accelerate, and for DeepSeek V4, a prompt's batches are still large, and computed one after another.
- A chat cannot reuse a system prompt from another chat that is still running.
- Gemma 4's and Mistral's markup was tested on their real templates, but with no trained model.
- Gemma 4's template takes time with the square of the messages: 2 to 3 s for 500 calls (seen). A few thousand would pass the limit of 10 s.
- The newest node-llama-cpp, 3.22.3, has no `qwen4moe`.
- While a model unloads to make room for another, `ps` and new chats wait, for up to 5 s.
- In one run of `TestRealClients`, llama.cpp's process stalled as it loaded, and could not be killed for 30 s; one chat failed, and the others went on (seen). Programs of far higher priority filled some of the machine's cores, so a thread may have starved on one. 24 more runs passed.
- The memory of one grammar step in llama.cpp has no bound, though one of 25 s added only 17 MB (seen).
- With 16 abandoned grammar steps of several different slow schemas, on a model that is never idle, schemas are refused.

## The network

- A starving chat claims about 2,000 s at most before it gives up, so chats that are over 34 minutes late should still starve a newcomer.
- On a downlink that switches between 100 kbit/s for 9 s and 40 Mbit/s for 1.5 s, a chat got only 8 MB in 100 s, but did not fail (seen). Starting slowly after a jam may be the reason.
- With `GOMEMLIMIT=24MiB` and slices of 20 MB, three honest chats took 47 s and not 3 s, since the guard on memory broke their connections (seen). At the default limit, slices of 700 MB broke none.
- A newcomer's chat waited 71 s behind 14 others at a slow seed (seen). A larger crowd may make it fail.
- While one file of a web server always got 503, another of the same server came at a quarter of its speed, since the refusals lower their common limit on requests (seen). The chat on the busy file failed in the usual minute, and its retries were no more than one in 8 s afterwards.
- A seed that stands in for the trackers still takes 256 members from one network, and one IP address still gets 256 connections to a tracker.
- `HF_PROFILE` is not read, and a token from a browser login is not renewed.
- `share` waits out the hub's limit silently while it looks a name up (`publish` says so).
- A tracker that lacks many manifests asks for one every 500 ms. With 49 missing, the first chat took 19 s (seen).
- Behind `HTTP_PROXY`, a plain HTTP origin is asked for by IP address. A proxy that takes the host from the request line, as HTTP says it must, then misses a name-based site (seen with a stand-in).
- Placement and the simulation judge whether two nodes can meet by IPv4 alone.
- [A LAN with public IPv4 addresses is not searched](lan-members.md), and a node that has reached `monthly-cap` stops its LAN traffic too.
- `TestWeightsMoveToALaneUnderTheGovernor` timed out on cores that were many times overloaded (seen).
- A lane that is reset still stops a pull for about 4 s, and twice before lanes are barred (seen). No test covers a sender whose own firewall drops TCP.
- A member can fill all 48 extra lanes with four idle connections, and the 8 slots for reading ahead by not reading. Others then lose speed on fast links.
- All of a model's queries go to one tracker; spreading them by slice would give a release more room. After a tracker dies, each peer's first lookup waits 200 ms. A busy tracker still surveys every slice in each plan.
- The simulation charges trackers for whole lists of demand, which only stand-ins still send. The load test's peers fetch no manifests.
- With CUBIC and 3.3% loss, each try of [a lane](fast-link-limits.md#a-lane-that-fails-under-loss) ends in a TCP timeout. That costs a tenth of the first ten seconds, and a quarter before Linux 6.15 (seen).
- A new downlink with four fast senders [overshoots by 200 ms](fast-link-limits.md#the-start-up) once (simulated).
- On cores too slow for QUIC to reach 500 Mbit/s, a long path gets no lanes (seen).
- With 150,000 peers on six trackers that had no CPU to spare, [restarting one failed thousands of lookups](bugs/9.11-overloaded-tracker.md) (seen). That has not been run again.
- A member with most of a tracker's sessions can lengthen every lease tenfold by skipping packet numbers. Counts of copies do not depend on leases.
- On Linux, each request that changes something reads all of `/proc/net/tcp` to find its owner. With 166,000 sockets on the machine that took 0.8 s (seen).
- In storm 270411, `kestrel_trackers` [did not read 0](outside-check-5.md#a-banned-chatter-that-seemed-to-keep-a-tracker) for 15 s after both trackers had refused a banned chatter (seen).
- A mirror behind a symmetric NAT uses no relay.
- `TestEachAddressFamily` failed once on busy cores: the chat worked, but the chatter had no punched path (seen).
- At a load average of about 400, `TestASeedWithNoLimitShowsItsUpload` and `TestStrangersUseUpOnlyTheirOwnReadings` each timed out once (seen). Both need a certain speed: a pull within one heartbeat, and over 128 proofs a second, which now come from the disk.

## The operator's commands

- A name that 0c4d4d6 withdrew, or that was withdrawn after a backup, has no record in the folder. To use it again should turn `withdrawn` into `replaced`.
- A replacement that 0c4d4d6 signed while the seed was down should be announced by the first `ban` after the upgrade, although nobody serves it.
- If `trackers --add` is run on the old server, which is then restarted, its seed takes the new address for its own and should not pause.
- A seed tries a former server for a day, at last every five minutes. One that returns later, or between two tries, should confirm its old catalogue meanwhile.
- After a move, `status --join` with the old invite asks the old tracker, and shows no copies (seen).
- A restored seed that has paused itself is reported by `/healthz` only as behind (seen).
- `status` in a restored folder that has signed a rival version should still show the tracker's version of a name as ready.
- `advertised-seed` is not in the guide's backup, so after a restore `host` should replace such an address once.
- A server that moves with both node keys lost leaves the dead seed listed beside the new one (seen). Chats worked.
- After a move by name without `trackers --add`, the two seeds still share an id, so a new model should get no copies until the old server is stopped.
- While one model waits for its file, `publish` of another says that the seed is out of reach, although its change does go out (seen). That model has no usage profile meanwhile.
- The lab and the in-process tests still make swarms whose public invite has no ticket (`publish.Init`), so they leave out one signature in each handshake.
- Sending a long catalogue to a tracker still has 10 s, so over a slow uplink a command should report that the tracker did not get it.
- `trackers --add` on a moved folder, run before the name has moved, bans the old seed at once, while it is still the only one.
- An old server still does not stop if the new one has both revoked its invite and rotated the signing key before the name moves.
- A listed tracker that trickles its catalogue holds up each of the operator's commands for three minutes, `trackers --remove` too.
- A full tracker treats an operator's visit like any chatter's. It displaces a peer, or is refused and then passes for silence before signing.
- `kestrel peers NETWORK` lists at most 1,024 peers, and does not say so.
- A thief who strips a move from a catalogue's ancestors should be able to stop the operator's commands until another `rotate-key --stolen`.

## Upgrades

- 55b2be3 calls a current invite malformed, instead of asking for an upgrade. Only that program's own text could change this, since an invite with a new prefix would be refused by every later version that is still in use.
- 9144a3cb's `kestrel invite`, in a folder that this version made, says that the public invite is revoked. Its signing commands do say to upgrade.

## Not tried from outside

- The outside storm has no slow origin, no old build and no replaced model that fills every disk. Its checker does not judge how soon a new model gets three copies.
- A hung disk, btrfs and XFS, a real shortage of memory, and a GPU.
- Long round trips on the real programs, NAT-PMP, and bans over IPv6 or over a circuit.
- A thief who also has a tracker's key.
- A real systemd, a service of a user who is not root, and a real hub.
- The check that `publish` makes of a model, on split models and on most architectures.
- The outside storm's checker missed two of 29 forged records in one run: a second turn by another version, and a confirmation for a revoked chatter. It also dates a thief's change by the end of the command, which gave a false alarm.
- Only 15 real chat templates have been compared with Python's Jinja.
- A full tracker has been tested with up to 256 places, not 60,000.
- The checker takes a disowned version's web address for an anchor, although donors do not.
- Donating and removing a model from the page, above all under an installed service; and the TCP lane under attack.
- The checker dates a lost copy from the last look that found it, so a long gap between looks should still give a false overcount.
- The outside storm passes even if it drew no power cut or revocation, which is common in 100 s.
- No storm has a donor with an imported file, or uses up the allowance for upkeep.
- The second storm wrongly wants a replaced or disowned version to answer offline by its bare name. It also takes a thief's seed as an anchor without checking that it was up.
