# The journal

Each page opens with one decision, and says whether that still stands. Then come the problem, the options with their numbers, and the
guesses that were wrong. The rest of a page is true of the commit that it was written for.
[The design](../docs/design.md) describes the system as it is now.

## Moving slices

- [scheduler-design](scheduler-design.md): The scheduler: two principles in place of many rules.
- [following-the-bytes](following-the-bytes.md): Five faults that only the slowest swarms showed.
- [clock-and-windows](clock-and-windows.md): Why `walled-in` got slower, what loss still costs, and what each mechanism is worth.
- [one-upload-window](one-upload-window.md): The lab now runs the upload policy that users get, and why it was slower than the simulation.
- [large-swarms](large-swarms.md): Being fast where copies are spread thin.
- [launch-night](launch-night.md): A crowd that needs all of the swarm's uplink.
- [false-leaders](false-leaders.md): Chats that wrongly took themselves for the leader.
- [endgame](endgame.md): Asking twice for a layer's last chunks.
- [starving-chats](starving-chats.md): Why a seed with a hundred chats waiting did not serve the latest first.
- [knowing-link-speeds](knowing-link-speeds.md): Remembering a link's speed, and why an idle link is not tested.
- [fewer-rules](fewer-rules.md): What each of 22 small rules is worth.
- [fair-shares](fair-shares.md): What an uploader guarantees, whatever its askers claim.
- [late-work](late-work.md): Why a swarm that was short of CPU collapsed, and what a late node does now.
- [sponsors](sponsors.md): Who answers for the lateness that a helper repeats.
- [the-five-busiest](the-five-busiest.md): Which networks must give way to a waiting chat.
- [fetching-for-neighbours](fetching-for-neighbours.md): What a neighbour's wish may cost a volunteer.
- [usage-profile](usage-profile.md): Knowing which slices are hot before anybody has chatted.
- [push-trees](push-trees.md): Pushing a scarce slice down a tree, which gains nothing.
- [filling-the-link](filling-the-link.md): Fetching the rest of a model while the engine is stopped.
- [idle-link](idle-link.md): Using the link while the user types and reads.

## The network

- [network-bare-connections](network-bare-connections.md): One connection for each purpose.
- [one-governor](one-governor.md): One congestion controller for a node's whole link.
- [cheap-guest](cheap-guest.md): Fewer wake-ups for a gigabyte, and what they cost the household.
- [what-real-links-still-lost](what-real-links-still-lost.md): Slow senders, shallow buffers, and TCP under loss.
- [filling-a-fast-uplink](filling-a-fast-uplink.md): Why one batch at a time filled a fast link late.
- [lying-to-the-governor](lying-to-the-governor.md): What limits a peer that hides a queue, or invents one.
- [download-cap](download-cap.md): A cap on downloads is kept by when a node asks.
- [sharing-from-home](sharing-from-home.md): One command and one link, behind a router with no hairpin NAT.
- [relays](relays.md): Circuits, or volunteers that fetch and pass on.

## Trackers

- [datagram-sessions](datagram-sessions.md): Trackers that hold no connections, and slow down without stopping.
- [tracker-tail-latency](tracker-tail-latency.md): What makes a tracker's slowest lookups slow.
- [tracker-failover](tracker-failover.md): When one of six trackers dies and comes back.
- [stand-ins](stand-ins.md): Seeds and donors do a tracker's lookups and introductions while none answers.
- [remembered-peers](remembered-peers.md): Chatting with no tracker, after a restart.

## Web servers

- [web-seed](web-seed.md): A web server as one more source, one bar to the first token, and files used in place.
- [pacing-the-web](pacing-the-web.md): Keeping a download from a web server from spoiling a call.

## Keeping copies

- [placement-policy](placement-policy.md): Why three copies are not enough.
- [placing-by-uplink](placing-by-uplink.md): Placing copies by uplink, and in stripes: neither helps.
- [repair-time](repair-time.md): Noticing a death sooner, and choosing who repairs it.
- [late-repair](late-repair.md): A repair that came late, because asks went round among dead holders.
- [stuck-repair](stuck-repair.md): Repair that stuck beside surplus copies.
- [established-donors](established-donors.md): Which donors count.
- [enrolled-donors](enrolled-donors.md): The operator vouches for the donors that keep the floor.
- [cheap-audits](cheap-audits.md): Cheap audits, and finding rot.

## Trust and abuse

- [manifest-and-catalogue](manifest-and-catalogue.md): The formats that the operator signs.
- [header-slices](header-slices.md): A new chat template that costs no weights.
- [signing-a-changing-file](signing-a-changing-file.md): How `publish` knows that it has hashed one version of a file.
- [operator-remedies](operator-remedies.md): A root key, bans and invites.
- [hostile-bars](hostile-bars.md): How much an attack may slow a chat.
- [hostile-members](hostile-members.md): Attacks by members, and sharing among networks.
- [networks-not-names](networks-not-names.md): Why a tracker counts networks, and not identities.

## A volunteer's machine

- [store-design](store-design.md): One self-checking file for each slice.
- [one-folder-two-nodes](one-folder-two-nodes.md): A donor who also chats.
- [each-slice-once](each-slice-once.md): How a donor who chats stores a slice once.
- [owners-limits](owners-limits.md): Keeping to an owner's limits.
- [replies-that-outlive-the-page](replies-that-outlive-the-page.md): Where a reply lives while its page is reloaded.
- [staying-private](staying-private.md): Why a chatter stays private after the command that asked for it.
- [model-versions](model-versions.md): Which version a model's name stands for.
- [several-swarms](several-swarms.md): One machine in several swarms.
- [other-peoples-clients](other-peoples-clients.md): Working in the chat programs that people use.

## Engines

- [llama-engine](llama-engine.md): Making llama.cpp wait for its experts.
- [disk-to-engine](disk-to-engine.md): How fast experts come from the disk, and which to keep in RAM.
- [long-prompts](long-prompts.md): Reading the model once for a long prompt, and keeping a conversation past a request for its title.
- [forecasting-speed](forecasting-speed.md): Telling users beforehand that a model is hopeless on their machine.
- [lookup-tables](lookup-tables.md): Paging tables of tens of gigabytes, of which a token reads a few rows.
- [gpu-experts](gpu-experts.md): Experts on the GPU.
- [drafting-ahead](drafting-ahead.md): Running on without an expert, to guess the next ones.
- [gpu-speed](gpu-speed.md): How close to stock llama.cpp a real GPU comes, and when a pass guesses.
- [engine-switches](engine-switches.md): Which of the engine's switches are off by default, what each gains, and when to turn it on.
- [replies](replies.md): Reasoning and tool calls in real models' replies.
- [synthetic-engine](synthetic-engine.md): An engine that needs weights as a real one does, and costs almost nothing.

## Measuring

- [lab-instrument](lab-instrument.md): A lab that does not flatter.
- [lab-cost](lab-cost.md): Fitting thousands of nodes on one machine.
- [slower-clock](slower-clock.md): Running a swarm that needs more cores than the machine has.
- [links-fluid-arbiter](links-fluid-arbiter.md): Emulated links.
- [packet-level-links](packet-level-links.md): Links that lose, queue and delay real packets.
- [why-real-links-were-slower](why-real-links-were-slower.md): Why kernel links were slower than emulated ones.
- [calibrated-links](calibrated-links.md): Adding what packets cost to the emulation.
- [simulation](simulation.md): A simulation that can be believed.

## Testing

- [tests-that-can-fail](tests-that-can-fail.md): Seeing each promise's test fail.
- [checker-from-outside](checker-from-outside.md): Checking the promises from outside.
- [what-the-checker-excused](what-the-checker-excused.md): The storm starts as the guides do and must show that it tried everything; separate machines cause their own faults.
- [outside-check-4](outside-check-4.md): The fixes for wrong answers and for strangers, checked from outside; and the tests that had been loosened.
- [third-round-bars](third-round-bars.md): The third round's bars for p99 excess, beside their figures.
- [what-memory-hides](what-memory-hides.md): Why llama.cpp's last turn failed offline, and how a change to the storm hid that.
- [rot-under-a-running-chatter](rot-under-a-running-chatter.md): Why a chat could not be repeated offline, and what it costs that it now can.
- [rare-failures](rare-failures.md): Tests that fail once in a while.

## The code and its releases

- [upgrades](upgrades.md): How messages and folders change without shutting anybody out.
- [releases](releases.md): Windows, and one download.
- [a-role-is-a-type](a-role-is-a-type.md): Why each role has a type of its own, and the chatter a package.
- [why-the-product-grew](why-the-product-grew.md): Where 17,000 new lines are, and why only 163 could be deleted.
- [plain-words](plain-words.md): Comments and messages that can be read alone, and the random draw that tests them.

## The archive

These pages are in `archive/`. They are logs of runs, or describe code that is gone.

### Logs of runs, and tables of targets

- [third-round-runs](archive/third-round-runs.md): Every lab run behind the third round's bars for p99 excess.
- [second-round-bars](archive/second-round-bars.md): Every target of the second round, beside its figure.
- [faults-and-separate-machines](archive/faults-and-separate-machines.md): What random faults, and separate machines, found.
- [outside-check-2](archive/outside-check-2.md): The storm with bans, caps, loss and a lying web server, and a review of changed tests.
- [outside-check-3](archive/outside-check-3.md): Attackers, llama.cpp and stolen keys in the storm; 64 machines; a year of churn; a bare Debian.
- [last-reading](archive/last-reading.md): What reading found that the faults had not.
- [newcomer-trial](archive/newcomer-trial.md): Finding code by its file names, and following the guides.
- [links-against-the-kernel](archive/links-against-the-kernel.md): The emulation beside the kernel, and beside libtorrent.

### Earlier trackers and transports

- [tracker-size](archive/tracker-size.md): How many peers a tracker held with a QUIC connection for each.
- [lean-links](archive/lean-links.md): A tracker for 50,000 peers, and more trackers for more.
- [tracker-overload](archive/tracker-overload.md): Why the tracker with lean links stalled, and did not come back after a restart.
- [packet-loss](archive/packet-loss.md): What 0.5% loss did to TCP.

### The first scheduler

It has been replaced, but what these pages found about swarms still holds.

- [first-benchmarks](archive/first-benchmarks.md): Its figures.
- [volunteer-costs](archive/volunteer-costs.md): What it cost a volunteer.
- [three-trade-offs](archive/three-trade-offs.md): Who picks sources, whether to prefetch, and how many neighbours.
- [standing-asks](archive/standing-asks.md): Deadlines, and when to ask twice.
- [latest-first](archive/latest-first.md): Serving the chat that has waited longest.
- [measuring-links](archive/measuring-links.md): Knowing a link's speed without being told.
- [first-wave](archive/first-wave.md): Getting a new model out of the seed.
- [pioneer](archive/pioneer.md): Serving one chat first while a model is new.
- [following-the-front](archive/following-the-front.md): Why the chats behind the first were late.
- [lending](archive/lending.md): Putting idle chatters' uplinks to use.
- [tapping-idle-donors](archive/tapping-idle-donors.md): Why an ordinary day was slower than a flash crowd.
