# The journal

Each page opens with one decision, and says whether that still stands. Then come the problem, the options with their numbers, and the
guesses that were wrong. The rest of a page is true of the commit that it was written for.
[The design](../docs/design.md) describes the system as it is now. Bugs have [an index of their own](bugs/README.md), and so do [the leads](leads.md) that nobody has yet shown.

## Read these first

1. [manifest-and-catalogue](manifest-and-catalogue.md): what the operator signs, and so why any peer may send any byte.
2. [llama-engine](llama-engine.md): how an engine is made to wait for an expert.
3. [store-design](store-design.md): why a slice is one self-checking file, with no index.
4. [scheduler-design](scheduler-design.md): who is served next.
5. [one-governor](one-governor.md): why one controller paces a whole home link.
6. [relays](relays.md): how peers that cannot dial each other get slices.
7. [datagram-sessions](datagram-sessions.md): how a tracker carries tens of thousands of peers.
8. [stand-ins](stand-ins.md): what goes on with no tracker.
9. [placement-policy](placement-policy.md): how many copies are kept, and where.
10. [whom-to-trust](whom-to-trust.md): whose word lets a donor delete.
11. [networks-not-names](networks-not-names.md): why limits count networks, and not identities.
12. [flat-routing-on-real-packets](flat-routing-on-real-packets.md): why a gain counts only on packets.

## Moving slices

- [scheduler-design](scheduler-design.md): The scheduler: two principles in place of many rules.
- [following-the-bytes](following-the-bytes.md): Five faults that only the slowest swarms showed.
- [clock-and-windows](clock-and-windows.md): Why `walled-in` got slower, what loss still costs, and what each mechanism is worth.
- [one-upload-window](one-upload-window.md): The lab now runs the upload policy that users get, and why it was slower than the simulation.
- [large-swarms](large-swarms.md): Being fast where copies are spread thin.
- [launch-night](launch-night.md): A crowd that needs all of the swarm's uplink.
- [false-leaders](false-leaders.md): Chats that wrongly took themselves for the leader.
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
- [guessing](guessing.md): Fetching ahead as one rule of worth against price, with chances learnt from the chat's own picks.
- [a-replys-stops](a-replys-stops.md): Urgency counts the stops that a reply has ahead, and a stop is dealt out at once.
- [a-miss-and-its-guesses](a-miss-and-its-guesses.md): A stop is dealt among its sources, and waits for few of its own chat's guesses.
- [going-rate](going-rate.md): Filling a downlink from idle uplinks first, and letting a late chat recruit a busy chatter.
- [endgame](endgame.md): planning the end of a wait by when each source will finish, and why `flagship` still waits.
- [the-peak](the-peak.md): in a crowd, rare slices are fetched early, every neighbour is kept asked, and the upload clock follows what the link carries.
- [thin-swarms](thin-swarms.md): where large drawn swarms lose their seconds: the seed's queue, stripes and coded columns.
- [second-copies](second-copies.md): Holders first send what they have not passed on, rare misses go ahead of bulk, and a crowd dials uplinks with room.
- [carrier-nat](carrier-nat.md): Launches in which the uplinks that can be dialled are the scarce ones.
- [referred-to-liars](referred-to-liars.md): Why a seed sent chats to peers that only claimed to be fast and idle.
- [uplink-queue](uplink-queue.md): The uplink is one queue, which drains only as the link does.
- [rules-that-stopped-paying](rules-that-stopped-paying.md): Five of the scheduler's rules stopped paying.
- [pushing-a-model](pushing-a-model.md): Pushing a new model gains in a large flat crowd, and loses elsewhere.
- [one-forecast](one-forecast.md): One forecast of each source.
- [the-gap-in-flat-machines](the-gap-in-flat-machines.md): Where `flat-machines` loses its time.
- [the-receivers-rules](the-receivers-rules.md): Which of the receiver's rules still pay.
- [first-copies](first-copies.md): The order of a seed's first copies.
- [first-copies-through-helpers](first-copies-through-helpers.md): A busy seed's slices go through idle uplinks.
- [convoys](convoys.md): Chats that reach a new layer together.
- [unneeded-dense-bytes](unneeded-dense-bytes.md): Dense bytes that a turn does not need.
- [the-slowest-turns](the-slowest-turns.md): Why the slowest turns of a crowd were the slowest.
- [feeding-idle-uplinks](feeding-idle-uplinks.md): A fast newcomer is fed until its uplink is nearly full.
- [near-sources](near-sources.md): Sharing a stop among near sources.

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
- [spare-circuits](spare-circuits.md): When a chat may use a tracker's relay.
- [manifests-in-a-crowd](manifests-in-a-crowd.md): A long manifest, a crowd and a slow host.
- [fast-links](fast-links.md): A TCP lane beside a fast QUIC connection.
- [lan-members](lan-members.md): one sealed multicast finds members on the link, who are asked first.
- [address-families](address-families.md): reach and punching for IPv4 and IPv6 apart.
- [broken-lanes](broken-lanes.md): A lane that trickles, is held back or keeps being reset is given up for QUIC.
- [bonded-tcp](bonded-tcp.md): Without UDP, a stream is spread over as many TCP connections as loss calls for.
- [long-lossy-paths](long-lossy-paths.md): What QUIC still loses on a long path with loss, and why its windows stay as they are.
- [fast-link-limits](fast-link-limits.md): What limits a fast link once it is on TCP.
- [downlink-grants](downlink-grants.md): The downlink is granted with the asks.
- [steady-queues](steady-queues.md): A link of known capacity is steered by that capacity.
- [thin-uplinks](thin-uplinks.md): A thin uplink spends little on overhead.
- [no-floor-above-the-link](no-floor-above-the-link.md): The governor's floor, target and probes follow the link, and thin sources are spared.
- [a-longer-route](a-longer-route.md): A slightly longer route is not a queue.
- [punching-symmetric-nat](punching-symmetric-nat.md): Punching between a cone NAT and a symmetric one.
- [interjections](interjections.md): A request does not wait for the node's own upload.

## Trackers

- [datagram-sessions](datagram-sessions.md): Trackers that hold no connections, and slow down without stopping.
- [tracker-tail-latency](tracker-tail-latency.md): What makes a tracker's slowest lookups slow.
- [tracker-failover](tracker-failover.md): When one of six trackers dies and comes back.
- [stand-ins](stand-ins.md): Seeds and donors do a tracker's lookups and introductions while none answers.
- [remembered-peers](remembered-peers.md): Chatting with no tracker, after a restart.
- [tracker-admission](tracker-admission.md): Who gets a place on a tracker, and a server's second address.
- [seeing-a-launch](seeing-a-launch.md): what an operator sees of a launch, from claims that decide nothing.
- [demand-patches](demand-patches.md): At the peak of a release, trackers send only what has changed in the demand.
- [idle-tracker](idle-tracker.md): How a tracker with many slices rests.
- [abandoned-queries](abandoned-queries.md): What an overloaded tracker wastes.
- [control-share](control-share.md): Control traffic gets a fixed share of a server's link.
- [calls-in-the-load-test](calls-in-the-load-test.md): Calls in the load test.

## Web servers

- [web-seed](web-seed.md): A web server as one more source, one bar to the first token, and files used in place.
- [pacing-the-web](pacing-the-web.md): Keeping a download from a web server from spoiling a call.
- [real-hub](real-hub.md): How Kestrel talks to Hugging Face, watches an origin, and uses a proxy.
- [slow-web-connections](slow-web-connections.md): When a connection to a web server is given up.
- [publishing-resumes](publishing-resumes.md): How `publish` goes on after a break.

## Keeping copies

- [placement-policy](placement-policy.md): Why three copies are not enough.
- [placing-by-uplink](placing-by-uplink.md): Placing copies by uplink, and in stripes: neither helps.
- [repair-time](repair-time.md): Noticing a death sooner, and choosing who repairs it.
- [late-repair](late-repair.md): A repair that came late, because asks went round among dead holders.
- [stuck-repair](stuck-repair.md): Repair that stuck beside surplus copies.
- [established-donors](established-donors.md): Which donors count.
- [enrolled-donors](enrolled-donors.md): The operator vouches for the donors that keep the floor.
- [cheap-audits](cheap-audits.md): Cheap audits, and finding rot.
- [whom-to-trust](whom-to-trust.md): Why a deletion needs an anchor, and no spare copy is evicted until the operator says whom to trust.
- [retired-versions](retired-versions.md): How a catalogue says what has been withdrawn.
- [age-deletes-nothing](age-deletes-nothing.md): Only `discard` or an owner's force gives up a last copy.
- [damaged-files](damaged-files.md): What a donor does with a file that fails its check.
- [off-the-seed](off-the-seed.md): Getting a new model off its seed at the speed of its uplink.
- [what-is-kept](what-is-kept.md): one pure package makes every permit to delete. It did not shorten the code.
- [checking-at-start](checking-at-start.md): a donor's copies count as they are checked, the rarest first.
- [staged-releases](staged-releases.md): a second list in the catalogue, which chatters never read.
- [mirrors-and-imports](mirrors-and-imports.md): donors that keep whole models, or serve a file that their owner already has.
- [absent-donors](absent-donors.md): further copies wait for an absent donor, slices with no copy go first, and an idle swarm copies less.
- [passing-on](passing-on.md): Donors pass a new model on in proportion to their uplinks, and trade what they receive.
- [upkeep](upkeep.md): What churn may cost donors, and how their traffic trades against waits.
- [order-of-deletion](order-of-deletion.md): One order decides what a donor deletes first.
- [room-without-trust](room-without-trust.md): How a swarm that trusts nobody saves its room.
- [retired-versions-at-the-seed](retired-versions-at-the-seed.md): What a seed keeps, proves and uploads of a version that is no longer listed.
- [proofs-in-a-crowd](proofs-in-a-crowd.md): How a witness answers many donors at once.
- [choosing-models](choosing-models.md): A donor that wants only some models.
- [trackers-plan-deletions](trackers-plan-deletions.md): Should trackers plan deletions, with donors only vetoing?
- [large-donors](large-donors.md): A donor with terabytes.
- [repair-without-trackers](repair-without-trackers.md): Repair with no tracker: a roll call, and one plan that everybody makes.
- [choices-in-placement](choices-in-placement.md): A shortage holds back only the donors that take its model.
- [forced-caps](forced-caps.md): A forced cap deletes no last copy.
- [repairing-retired-versions](repairing-retired-versions.md): Trusted donors repair retired versions among themselves.

## Trust and abuse

- [manifest-and-catalogue](manifest-and-catalogue.md): The formats that the operator signs.
- [header-slices](header-slices.md): A new chat template that costs no weights.
- [signing-a-changing-file](signing-a-changing-file.md): How `publish` knows that it has hashed one version of a file.
- [operator-remedies](operator-remedies.md): A root key, bans and invites.
- [hostile-bars](hostile-bars.md): How much an attack may slow a chat.
- [hostile-members](hostile-members.md): Attacks by members, and sharing among networks.
- [networks-not-names](networks-not-names.md): Why a tracker counts networks, and not identities.
- [public-invite](public-invite.md): Why the public invite has a ticket.
- [moving-a-name](moving-a-name.md): How a server learns that its name has moved.
- [vouched-restorations](vouched-restorations.md): A seed puts a repair ahead of chats only when a tracker names it.
- [between-misses](between-misses.md): A throttled network gets short batches between the misses of a chat.
- [when-a-catalogue-is-confirmed](when-a-catalogue-is-confirmed.md): When a catalogue counts as the newest.
- [ancestors-reach-the-last-agreement](ancestors-reach-the-last-agreement.md): How a catalogue shows its descent after any number of changes.
- [which-side-of-a-fork-is-stale](which-side-of-a-fork-is-stale.md): Which side of a fork is the stale one.
- [a-stolen-key-is-judged-by-name](a-stolen-key-is-judged-by-name.md): A stolen key is judged by its name, and not by its epoch.
- [catalogue-as-records](catalogue-as-records.md): Should the catalogue be a set of signed records?
- [a-large-catalogue](a-large-catalogue.md): A catalogue of thousands of models.
- [sharing-the-operators-work](sharing-the-operators-work.md): Restores, publishers and successors.
- [every-start-is-a-restore](every-start-is-a-restore.md): What a server may do before it has heard from the swarm.
- [only-what-the-operator-accepts](only-what-the-operator-accepts.md): Whose catalogue is in the operator's folder.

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
- [eviction-order](eviction-order.md): In which order a cache evicts.
- [time-per-slice](time-per-slice.md): Every command at 15,000 and 150,000 slices.
- [donating-from-the-page](donating-from-the-page.md): How `serve` becomes a donor, and stops being one.
- [moving-out](moving-out.md): `export --move` writes the file in place, the first slice last.
- [export-destinations](export-destinations.md): Which files an export may replace.
- [deleting-for-room](deleting-for-room.md): When a deletion frees nothing.
- [gaps-in-the-record](gaps-in-the-record.md): Conversations that the record of replies has missed.
- [coding-tools](coding-tools.md): What the chat APIs accept from coding tools.
- [kept-models](kept-models.md): A model that its owner has saved is kept until `rm`.
- [ordinary-drives](ordinary-drives.md): Drives that lack a call.
- [model-facts-and-presets](model-facts-and-presets.md): Where a model's details and presets are kept.
- [page-branches-and-joining](page-branches-and-joining.md): Branches on the chat page, and joining from it.
- [what-a-fault-costs](what-a-fault-costs.md): A chat goes on soon after its seed's return; what liars, a tracker's absence and small caches still cost.
- [outlasting-an-outage](outlasting-an-outage.md): A chat that a person watches outlasts an outage.
- [preloading](preloading.md): Having a model before its release.
- [sharing-after-a-chat](sharing-after-a-chat.md): Going on sharing after `kestrel run`.
- [out-of-descriptors](out-of-descriptors.md): A node that has no file descriptors for a while.
- [export-replaces-no-model](export-replaces-no-model.md): An export replaces no model but its own.
- [page-keeps-a-tree](page-keeps-a-tree.md): The chat page keeps a tree.
- [what-a-name-means](what-a-name-means.md): What a name means.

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
- [markup-is-tokens](markup-is-tokens.md): Telling a model's markup from a quotation of it.
- [layer-by-layer](layer-by-layer.md): a prompt's small batches are computed a layer at a time, so they read each expert once.
- [reading-ahead](reading-ahead.md): beyond the RAM, experts are read while others are computed.
- [taking-turns](taking-turns.md): chats take turns, each in its own context; which models stay loaded.
- [saved-contexts](saved-contexts.md): contexts on the disk, and what they are keyed by.
- [other-builds](other-builds.md): another build of llama.cpp must pass a test of its interface and its logits.
- [own-jinja](own-jinja.md): Rendering chat templates as Python does.
- [a-request-fails-alone](a-request-fails-alone.md): How a slow request is kept from the others.
- [waiting-for-slices](waiting-for-slices.md): How a chat waits for slices, beside other chats.
- [dense-models-and-embeddings](dense-models-and-embeddings.md): Dense models, embeddings and reranking.
- [learning-a-templates-markup](learning-a-templates-markup.md): Learning a template's markup by rendering it.
- [trained-models](trained-models.md): The first models that others trained.
- [pictures](pictures.md): Pictures.
- [cheap-turns](cheap-turns.md): Cheap turns.
- [sharing-a-gpu](sharing-a-gpu.md): Sharing a GPU, and keeping it from slowing a large model.
- [a-turn-and-its-projector](a-turn-and-its-projector.md): A turn with a picture acquires the projector as it does any weights.
- [checking-each-prompt](checking-each-prompt.md): Making sure that a prompt has all of its request.

## Measuring

- [lab-instrument](lab-instrument.md): A lab that does not flatter.
- [lab-cost](lab-cost.md): Fitting thousands of nodes on one machine.
- [slower-clock](slower-clock.md): Running a swarm that needs more cores than the machine has.
- [links-fluid-arbiter](links-fluid-arbiter.md): Emulated links.
- [packet-level-links](packet-level-links.md): Links that lose, queue and delay real packets.
- [why-real-links-were-slower](why-real-links-were-slower.md): Why kernel links were slower than emulated ones.
- [calibrated-links](calibrated-links.md): Adding what packets cost to the emulation.
- [simulation](simulation.md): A simulation that can be believed.
- [simulation-speed](simulation-speed.md): Making the simulation faster with identical results, and why not by more.
- [launch-night-in-the-lab](launch-night-in-the-lab.md): The slowest turns of the largest launch end long after a short simulation stops.
- [flat-routing-against-libtorrent](flat-routing-against-libtorrent.md): A seventh of libtorrent's p99 excess with no hot set, where the bar was a third.
- [flat-routing-on-real-packets](flat-routing-on-real-packets.md): The lab's gain on a launch did not hold on 35 machines.
- [the-main-job-in-the-lab](the-main-job-in-the-lab.md): The long scenarios beside 9144a3cb and their bars, and what is left of the wait.
- [the-simulation-against-the-lab](the-simulation-against-the-lab.md): The short scenarios beside 9144a3cb, with deaths at the peak.
- [what-the-fixes-cost](what-the-fixes-cost.md): What the fixes since 82c33128 cost a pull and a reply.
- [simulation-on-all-cores](simulation-on-all-cores.md): The simulation runs on all cores.
- [simulated-rate-error](simulated-rate-error.md): Simulated nodes are wrong about their uplinks.
- [virtual-links](virtual-links.md): Virtual links.
- [swarms-of-every-kind](swarms-of-every-kind.md): Swarms drawn from all that a scenario can say.
- [hard-swarms](hard-swarms.md): Where we were worst on packets, what the fixes gained on unseen swarms, and what stands in the way.
- [real-peers-at-the-target](real-peers-at-the-target.md): Real peers at the target's size.
- [where-the-time-goes](where-the-time-goes.md): Where the time goes.
- [drafts-in-the-lab](drafts-in-the-lab.md): Drafts in the simulation.
- [the-whole-target](the-whole-target.md): The whole target, simulated.
- [the-target-to-its-end](the-target-to-its-end.md): The first simulations of the target that ended.
- [the-second-group](the-second-group.md): The slow turns after the target's peak are behind symmetric NAT.
- [what-the-fixes-cost](what-the-fixes-cost.md): What the fixes since ed313c81 cost a crowd.

## Testing

- [tests-that-can-fail](tests-that-can-fail.md): Seeing each promise's test fail.
- [checker-from-outside](checker-from-outside.md): Checking the promises from outside.
- [what-the-checker-excused](what-the-checker-excused.md): The storm starts as the guides do and must show that it tried everything; separate machines cause their own faults.
- [outside-check-4](outside-check-4.md): The fixes for wrong answers and for strangers, checked from outside; and the tests that had been loosened.
- [third-round-bars](third-round-bars.md): The third round's bars for p99 excess, beside their figures.
- [what-memory-hides](what-memory-hides.md): Why llama.cpp's last turn failed offline, and how a change to the storm hid that.
- [rot-under-a-running-chatter](rot-under-a-running-chatter.md): Why a chat could not be repeated offline, and what it costs that it now can.
- [rare-failures](rare-failures.md): Tests that fail once in a while.
- [outside-check-5](outside-check-5.md): The promises, checked from outside after the redesigns, with the runs that failed.
- [outside-check-6](outside-check-6.md): The promises, checked from outside after 56a64e4b.
- [outside-check-7](outside-check-7.md): The promises, checked from outside after e4034fa7.
- [from-a-link-to-a-reply](from-a-link-to-a-reply.md): From a link to a reply, by the manual alone.
- [outside-check-8](outside-check-8.md): The promises, checked from outside after 20d33b70.
- [outside-check-9](outside-check-9.md): The promises, checked from outside on 160a3940.
- [storm-drivers](storm-drivers.md): How many drivers the storms need.

## The code and its releases

- [upgrades](upgrades.md): How messages and folders change without shutting anybody out.
- [dropping-old-protocols](dropping-old-protocols.md): What went with protocols 7 to 13, and what stays because it reads stored data.
- [releases](releases.md): Windows, and one download.
- [a-role-is-a-type](a-role-is-a-type.md): Why each role has a type of its own, and the chatter a package.
- [why-the-product-grew](why-the-product-grew.md): Where 17,000 new lines are, and why only 163 could be deleted.
- [plain-words](plain-words.md): Comments and messages that can be read alone, and the random draw that tests them.
- [documents-agree](documents-agree.md): Where the documents disagreed, and which side gave way.
- [why-upkeep-does-not-shrink](why-upkeep-does-not-shrink.md): Can the store, the donor and the volunteer's commands be made much smaller?
- [what-the-forks-code-buys](what-the-forks-code-buys.md): Can a simpler rule replace the code for forks?
- [what-the-tracker-could-lose](what-the-tracker-could-lose.md): What the tracker could lose.
- [what-a-thousand-lines-cost](what-a-thousand-lines-cost.md): What would each thousand lines cost?

## The archive

These pages are in `archive/`. They are logs of runs, or describe code that is gone.

### Logs of runs, and tables of targets

- [crowds-on-emulated-links](archive/crowds-on-emulated-links.md): The figures for crowds at 56a64e4b, which real packets did not bear out.
- [flat-routing-in-the-lab](archive/flat-routing-in-the-lab.md): The first changes for flat routing, old against new in the lab.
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

## Leads of outside tests

- [beside-the-fixes](leads/beside-the-fixes.md): What was left beside the fixes of ed313c81's bugs.
- [apis](leads/apis.md): Leads, and what held: the clients and connectors (at 82c33128).
- [chatter](leads/chatter.md): What held.
- [deletions](leads/deletions.md): Donors' deletions and repair, after the fixes.
- [files](leads/files.md): A volunteer's files, privacy, caps and web paths.
- [followups](leads/followups.md): After the third fixes.
- [forks](leads/forks.md): Leads on the fixes to the operator's side.
- [markup](leads/markup.md): Leads, and what held: the fixes of the engine, the APIs and the terminal.
- [proofs](leads/proofs.md): Donors' deletions, after the second fixes.
- [record](leads/record.md): Storms with delay, imports, a web server, full disks and power cuts, at 82c33128.
- [restores](leads/restores.md): Leads on the operator's and the volunteer's commands.
- [signing](leads/signing.md): Leads on the operator's side, at f3d3f908.
- [storm-424](leads/storm-424.md): Four alarms of storm 424.
- [storms-after-the-fixes](leads/storms-after-the-fixes.md): Four storms after the fixes to 82c33128.
- [keeping](leads/keeping.md): A volunteer's stored data, privacy and caps, at b264c072.
- [connectors](leads/connectors.md): Leads, and what held: clients, templates and web connectors (at b264c072).
- [branches](leads/branches.md): Leads on forks, revocations and seeds.
- [anchors](leads/anchors.md): Stores, witnesses and leaving: what held, and leads.
- [repairs](leads/repairs.md): Leads on placement, repair and `status`.
- [storms-511-and-512](leads/storms-511-and-512.md): Two storms with restores and revocations, at b264c072.
- [prompts](leads/prompts.md): Leads, and what held: prompts, the engine and starting to donate (at bc03dde0).
- [rivals](leads/rivals.md): Leads on rivals, rotations and thefts.
- [evictions](leads/evictions.md): Evictions, forced caps and removal: what held, and leads.
- [relays](leads/relays.md): Two storms, and the fixes to the network, the limits and privacy.
- [thefts](leads/thefts.md): Leads on thefts.
- [last-copies](leads/last-copies.md): Forced deletions and the last fixes, up to 312f05d7.
- [beside-the-release](leads/beside-the-release.md): The new build beside 82c33128: what held, and leads.
- [guides](leads/guides.md): Leads on the operator's guides.
- [page-and-split-models](leads/page-and-split-models.md): The chat page, split and web models, and the vendors' clients: what held, and leads.
- [bookings](leads/bookings.md): Bookings, retired room and repair.
- [catching-up](leads/catching-up.md): Leads on catching up, rotating and revoking.
- [paths-and-engine](leads/paths-and-engine.md): The newest fixes to the network, the node and the engine.
- [shrinking-together](leads/shrinking-together.md): Donors that shrink together.
- [seeds](leads/seeds.md): Leads on seeds, forks and revocations.
- [capped-witnesses](leads/capped-witnesses.md): Capped proofs, and publishing under a cap.
- [settling](leads/settling.md): Forced donors and retired versions.
- [crowded-storms](leads/crowded-storms.md): Four recorded storms on dd2982e7.
- [everyday-commands](leads/everyday-commands.md): Leads, and what held: a chatter's everyday commands (at dd2982e7).
- [forced-in-turn](leads/forced-in-turn.md): Forced deletion in turn: other runs, and leads.
- [old-folders](leads/old-folders.md): Old folders, recovery and a mixed swarm: what held, and leads (at dd2982e7).
- [heirs](leads/heirs.md): Importers, a mirror's room and unfinished replies, at cf893f54.
- [taking-over](leads/taking-over.md): Capped proofs and taking over.
- [kept-and-donated](leads/kept-and-donated.md): An outside test of kept models, donors' last copies and a chat's version.
