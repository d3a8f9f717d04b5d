# Bugs

Each bug has a page that says who found it, how it showed, what caused it, how it was fixed and which test shows it.
Those with numbers were known at 0c4d4d6, and the others were found later.
[The leads](../leads.md) are what outside tests have suspected, and nobody has yet shown.

## Open

- [9.10-chats-fail-when-short-of-cpu](9.10-chats-fail-when-short-of-cpu.md): On a machine so short of CPU that a handshake takes over ten seconds, a chat fails although a holder is in reach.
- [9.12-rare-slice-with-no-tracker-or-seed](9.12-rare-slice-with-no-tracker-or-seed.md): With neither a tracker nor a seed, a chat in a swarm of thousands can miss a rare slice whose holder is alive.
- [9.14-gpu-guard-not-run-again](9.14-gpu-guard-not-run-again.md): The guard that keeps an absent expert out of a GPU's reply has changed since it last ran on a real GPU.
- [9.24-pull-hung-once](9.24-pull-hung-once.md): `pull --all` hung once on a starved machine.
- [donor-moved-before-the-upgrade-stays-idle](donor-moved-before-the-upgrade-stays-idle.md): A donor whose slices left their own drive under an earlier version takes no copies, and is no witness, until a file is deleted.
- [long-lack-of-descriptors-fails-a-chat](long-lack-of-descriptors-fails-a-chat.md): A lack of file descriptors that lasts over a minute fails a chat.
- [new-swarm-never-evicts-inherited-copies](new-swarm-never-evicts-inherited-copies.md): Where full donors have moved to a new swarm with the same model, no spare copy makes way for a repair.
- [refused-change-from-a-spare-stops-a-model](refused-change-from-a-spare-stops-a-model.md): A refused change from a spare machine stops a model until `catch-up`.
- [refused-change-stops-a-model-at-the-second-tracker](refused-change-stops-a-model-at-the-second-tracker.md): A change that the swarm has refused stops a model at the second tracker.
- [some-repairs-outlast-their-bound](some-repairs-outlast-their-bound.md): A repair can outlast its bound beside an idle or slow donor, or a tracker that lies.
- [tiny-donor-gets-no-trial](tiny-donor-gets-no-trial.md): In a full swarm, a donor with room for one slice gets no trial while a missing slice has no source.
- [untrusted-surplus-blocks-repair](untrusted-surplus-blocks-repair.md): Where nobody is enrolled, repair can wait for room beside surplus copies.
- [choosy-donor-stalls-a-release-under-an-old-tracker](choosy-donor-stalls-a-release-under-an-old-tracker.md): Under a tracker of 56a64e4b, one donor with `--only` keeps another model's new version short of copies for ten minutes.
- [crowd-stays-jammed-after-its-seed-restarts](crowd-stays-jammed-after-its-seed-restarts.md): After its seed is away for 20 s, a crowd stays jammed for minutes.
- [many-small-slices-are-repaired-far-too-slowly](many-small-slices-are-repaired-far-too-slowly.md): A model of many small slices is repaired at a few hundred slices a second, however fast the links.
- [new-donor-idles-among-many-models](new-donor-idles-among-many-models.md): Among 4,096 models, a new donor spends 90 s of CPU on manifests, and repairs next to nothing meanwhile.
- [old-versions-swamp-the-seed-at-each-replacement](old-versions-swamp-the-seed-at-each-replacement.md): Old versions cost a seed gigabytes, and hold up chats at each replacement.
- [private-chat-misses-a-donor-in-its-own-home](private-chat-misses-a-donor-in-its-own-home.md): With no tracker or seed, a private chat cannot reach a donor in its own home.
- [retired-manifests-fill-a-donors-disk](retired-manifests-fill-a-donors-disk.md): In a swarm of many models, copies of the catalogue fill a donor's whole disk, whatever its limits.
- [second-seed-lets-a-fileless-replacement-out](second-seed-lets-a-fileless-replacement-out.md): With a second seed, or after a restore, a replacement that nobody has ends all chats with the model.
- [shared-slices-end-an-old-conversation](shared-slices-end-an-old-conversation.md): With no `discard`, a replaced version that shares slices with an older one can no longer be fetched.
- [upgrade-makes-a-full-cache-fail-chats](upgrade-makes-a-full-cache-fail-chats.md): After an upgrade from 56a64e4b, a chat can fail beside a model that nobody asked to keep.
- [page-has-dead-ends](page-has-dead-ends.md): The volunteer's page has dead ends, and some lines that are out of date.
- [revoking-a-reused-name-leaves-the-lost-invite](revoking-a-reused-name-leaves-the-lost-invite.md): `invite --revoke bob` succeeds, and an earlier Bob's invite still works.
- [old-tab-writes-into-a-branch-that-nobody-keeps](old-tab-writes-into-a-branch-that-nobody-keeps.md): In a well-filled browser, a tab from before the upgrade can fail to send, and lose a typed message.
- [eight-slow-readers-hold-up-every-manifest](eight-slow-readers-hold-up-every-manifest.md): Eight slow readers make every first chat wait for its manifest at an idle tracker.
- [lanes-pass-the-default-limit](lanes-pass-the-default-limit.md): Without UDP, a volunteer holds more than 100 connections.
- [short-chats-miss-the-hostile-bars](short-chats-miss-the-hostile-bars.md): A short chat in a settled swarm is slower than it was, and misses four bars on attacks.

## Inherent

- [9.17-dials-at-third-parties](9.17-dials-at-third-parties.md): A member can aim a few QUIC handshakes at a third party's IPv6 address, and a lying downloader can fill a router's buffer.
- [9.18-housemate-behind-a-shallow-buffer](9.18-housemate-behind-a-shallow-buffer.md): Behind a router with a shallow buffer, a housemate's upload gets less of the link than it should.
- [9.19-documents-contradict-each-other](9.19-documents-contradict-each-other.md): Some promises have conditions that the project had not set out to make.
- [9.3-rotten-copy-counts-until-read](9.3-rotten-copy-counts-until-read.md): A donor's rotten or deleted copy counts until it is read.
- [9.5-enrolled-liar-is-one-false-copy](9.5-enrolled-liar-is-one-false-copy.md): An enrolled donor that lies is one false copy.
- [donors-forced-together-lose-a-retired-version](donors-forced-together-lose-a-retired-version.md): Donors that are forced a second apart lose half of a retired version that would have fitted.
- [rolled-back-server-signs-for-a-revoked-publisher](rolled-back-server-signs-for-a-revoked-publisher.md): A rolled-back server can sign for a revoked publisher while everybody who knows better is offline.
- [wiped-chatter-changes-a-conversations-version](wiped-chatter-changes-a-conversations-version.md): After a chatter loses its disk, an API conversation goes on with another version.

## Fixed

- [thin-uplinks-starve-their-own-chats](thin-uplinks-starve-their-own-chats.md): On a thin uplink, a chatter's uploads starved its own chat, beside an idle seed.
- [chats-through-a-thin-relay-starve-each-other](chats-through-a-thin-relay-starve-each-other.md): With the seed behind symmetric NAT, three dozen chats waste a thin tracker's link, and fail.
- [crowd-shares-a-manifest-until-all-give-up](crowd-shares-a-manifest-until-all-give-up.md): A crowd shares a host's uplink for the manifest, until nearly all give up.
- [punches-fill-a-small-routers-table](punches-fill-a-small-routers-table.md): One chat fills a small router's table, which cuts the household off and fails the next chat.
- [moved-snapshot-loses-its-own-withdrawal](moved-snapshot-loses-its-own-withdrawal.md): `catch-up` dropped a withdrawal and a ban that were signed in a very old snapshot, if that was then copied.
- [tab-from-before-the-upgrade-exports-no-attachments](tab-from-before-the-upgrade-exports-no-attachments.md): A tab from before the upgrade exported a file that lacked attachments.
- [revoked-publishers-withdrawal-outlasts-a-join](revoked-publishers-withdrawal-outlasts-a-join.md): What a revoked publisher had withdrawn on a rolled-back server stayed withdrawn after `catch-up`.
- [server-that-moves-to-its-second-tracker-confirms-nothing](server-that-moves-to-its-second-tracker-confirms-nothing.md): A server that was restored on its second tracker's machine confirmed nothing.
- [stolen-in-a-backup-lists-a-removed-seed](stolen-in-a-backup-lists-a-removed-seed.md): `rotate-key --stolen` in an old backup trusted a removed seed again.
- [restarting-tracker-stops-a-mirrors-repair](restarting-tracker-stops-a-mirrors-repair.md): A tracker that restarted every 20 s stopped a mirror's repair.
- [outage-fills-new-donors-beside-old-ones](outage-fills-new-donors-beside-old-ones.md): A three-minute outage of the tracker filled upgraded donors with needless copies, beside donors of protocol 14.
- [1.1-leave-after-another-swarm](1.1-leave-after-another-swarm.md): After a chat in another swarm, `leave` deleted the first swarm's last copies.
- [1.10-withdrawn-model-displaced-by-surplus](1.10-withdrawn-model-displaced-by-surplus.md): A withdrawn model's last copies were deleted to make a fifth copy of another.
- [1.11-paused-tracker-counts-dead-donors](1.11-paused-tracker-counts-dead-donors.md): After a pause, a tracker counted dead donors, and `status` said "ready to announce".
- [1.12-status-shows-another-swarm](1.12-status-shows-another-swarm.md): `kestrel status` told an operator of another swarm's copies.
- [1.13-any-change-clears-damage-alarm](1.13-any-change-clears-damage-alarm.md): Any change of the catalogue made the seed forget the damage that it had found.
- [1.2-seed-vouches-for-a-deleted-file](1.2-seed-vouches-for-a-deleted-file.md): A seed whose file was deleted went on vouching for it, so donors deleted the last copies.
- [1.3-proofs-from-deleted-files](1.3-proofs-from-deleted-files.md): A donor proved deleted slices from files that it still had open.
- [1.4-two-donors-shed-the-last-two-copies](1.4-two-donors-shed-the-last-two-copies.md): Two donors that lowered their caps seconds apart deleted both of the last two copies.
- [1.5-witness-with-rotten-files](1.5-witness-with-rotten-files.md): Lowering `disk` deleted the last sound copies of slices that had rotted on the witness.
- [1.6-leave-deletes-unreadable-copies](1.6-leave-deletes-unreadable-copies.md): `leave` deleted last copies that it was not allowed to read.
- [1.7-tracker-counts-deleted-copies](1.7-tracker-counts-deleted-copies.md): A tracker that slept through a model's replacement and return counted deleted copies, and then suspected every donor for good.
- [1.8-strangers-have-copies-evicted](1.8-strangers-have-copies-evicted.md): Where nobody was enrolled, strangers with no disk had real copies deleted.
- [1.9-restart-sheds-live-copies-first](1.9-restart-sheds-live-copies-first.md): A donor that started with a lower cap deleted a live model's copies, and kept a withdrawn one's.
- [10.1-test-of-strangers-enrolled-its-donors](10.1-test-of-strangers-enrolled-its-donors.md): The test of diskless strangers had been changed to enrol its donors.
- [10.3-planner-test-exempts-symmetric-nat](10.3-planner-test-exempts-symmetric-nat.md): The planner's test exempted swarms with symmetric NAT.
- [10.5-any-error-excused-in-a-leave](10.5-any-error-excused-in-a-leave.md): The storm's judge excused almost any error while a chatter was stopped or upgraded.
- [10.6-checker-excuses-joint-deletions](10.6-checker-excuses-joint-deletions.md): The storm's checker would have let two donors delete the last two copies together.
- [10.7-any-fault-excused-a-thiefs-version](10.7-any-fault-excused-a-thiefs-version.md): Any fault on a chatter turned off the storm's checks on stolen and retired versions.
- [10.8-the-storm-lacks-some-faults](10.8-the-storm-lacks-some-faults.md): The storm lacked several kinds of fault that outside tests had used to find bugs.
- [10.9-checker-compares-histograms](10.9-checker-compares-histograms.md): The storm's checker compared counts of copies only as histograms, and demanded three only of the first tracker.
- [11.1-attack-test-fails-when-starved](11.1-attack-test-fails-when-starved.md): `TestPromisesHoldUnderAttack` failed on a machine with several times more work than cores.
- [11.2-share-waits-for-its-archive](11.2-share-waits-for-its-archive.md): On a busy machine `share` printed no link for minutes.
- [11.3-probes-test-on-a-starved-machine](11.3-probes-test-on-a-starved-machine.md): `TestProbesCrossEveryPath` failed on a starved machine.
- [11.3-silent-witness-test-fails-when-starved](11.3-silent-witness-test-fails-when-starved.md): `TestSilentWitnessIsPassedOver` could fail on a starved machine.
- [2.1-small-cache-wipes](2.1-small-cache-wipes.md): A cache that was refused as too small deleted every cached weight.
- [2.10-prune-deletes-other-swarm](2.10-prune-deletes-other-swarm.md): `rm --withdrawn` deleted another swarm's models if that swarm's catalogue was damaged.
- [2.11-damaged-catalogue-loses-old-version](2.11-damaged-catalogue-loses-old-version.md): Fetching a damaged catalogue again deleted the manifest of a model that had been retired meanwhile.
- [2.12-pull-manifest-unsaved](2.12-pull-manifest-unsaved.md): On a disk that had been full, `pull --all` succeeded without saving the manifest.
- [2.13-second-upgrade-hides-library](2.13-second-upgrade-hides-library.md): Upgrading again after going back hid every model that a volunteer had got in between.
- [2.14-stale-invite-displaces](2.14-stale-invite-displaces.md): `kestrel join` with a revoked invite overwrote the named invite that worked.
- [2.15-two-tabs-lose-a-reply](2.15-two-tabs-lose-a-reply.md): With one conversation open in two tabs, a saved reply was overwritten with nothing.
- [2.16-turn-not-kept](2.16-turn-not-kept.md): A turn that worked and fitted the cache was not kept for offline use.
- [2.17-prefetch-evicts-the-turn](2.17-prefetch-evicts-the-turn.md): A turn lost slices to its own prefetching.
- [2.18-silent-rot-fails-offline](2.18-silent-rot-fails-offline.md): Silent rot under a loaded model failed the offline repeat of a large turn.
- [2.19-donated-model-not-offline](2.19-donated-model-not-offline.md): A model that the machine held as a donor ran offline only while `donate` was running.
- [2.2-unplugged-import-forgotten](2.2-unplugged-import-forgotten.md): One command while an imported model's drive was unplugged lost a retired model for good.
- [2.20-config-loses-settings](2.20-config-loses-settings.md): Commands that changed settings at the same moment overwrote each other.
- [2.21-import-odd-path](2.21-import-odd-path.md): An import from a path that was not UTF-8 was forgotten.
- [2.22-closed-tab-loses-reply](2.22-closed-tab-loses-reply.md): A page that was opened again never picked up the reply that had gone on without it.
- [2.23-retry-loses-reply](2.23-retry-loses-reply.md): A Retry that failed left no reply at all.
- [2.3-pull-trusts-names](2.3-pull-trusts-names.md): `pull --all` and `import --copy` reported 100% of an empty or damaged store.
- [2.4-import-not-kept](2.4-import-not-kept.md): `import` recorded nothing for slices that were in the cache.
- [2.5-older-import-erases-newer](2.5-older-import-erases-newer.md): A start with an old import's file present erased a newer import of the same model.
- [2.6-export-rm-import-retired](2.6-export-rm-import-retired.md): Exporting, removing and importing a retired model destroyed it.
- [2.7-export-evicts-and-fails](2.7-export-evicts-and-fails.md): `export` ignored the headroom, evicted every other model, and then failed.
- [2.8-import-copy-skips-room-check](2.8-import-copy-skips-room-check.md): `import --copy` of a model that was imported in place skipped the check for room.
- [2.9-background-pulls-evict](2.9-background-pulls-evict.md): Two background pulls that did not fit together evicted an earlier model.
- [3.1-init-overwrites-root-key](3.1-init-overwrites-root-key.md): With the catalogue missing, `share` and `init` wrote over the root key.
- [3.10-donor-hears-chatter-does-not](3.10-donor-hears-chatter-does-not.md): A machine's chatter did not know what its donor had heard.
- [3.11-theft-misses-earlier-keys](3.11-theft-misses-earlier-keys.md): `rotate-key --stolen` did not disown what an earlier key had signed.
- [3.12-damaged-catalogue-forgets-theft](3.12-damaged-catalogue-forgets-theft.md): One rotten byte in a saved catalogue made a thief's model answer to its bare name again.
- [3.13-failed-publish-moves-the-seed](3.13-failed-publish-moves-the-seed.md): A `publish` that failed had already pointed the live model at another file.
- [3.14-publish-beside-withdraw](3.14-publish-beside-withdraw.md): `publish` beside a `withdraw` listed a model without its chunks' hashes.
- [3.15-path-not-utf8](3.15-path-not-utf8.md): `publish` of a path that is not UTF-8 recorded another path.
- [3.16-share-before-router](3.16-share-before-router.md): `share` signed its LAN address over the public one when it started before the router.
- [3.17-refused-start-has-signed](3.17-refused-start-has-signed.md): `share` and `seed --advertise` signed a new address, and then refused to run.
- [3.18-withdraw-forgets-description](3.18-withdraw-forgets-description.md): `withdraw` and then `publish` lost what `describe` had set.
- [3.19-seed-list-fills-up](3.19-seed-list-fills-up.md): Each key that a seed lost left a dead id in the catalogue.
- [3.2-restored-host-forks-silently](3.2-restored-host-forks-silently.md): A restored host split the swarm between two catalogues of one version, and nothing said so.
- [3.20-restore-without-empty-folder](3.20-restore-without-empty-folder.md): A restored `operator/` without its empty `models/` could publish nothing.
- [3.21-republishing-changes-the-model](3.21-republishing-changes-the-model.md): Publishing again a real model that 55b2be3 had published made a new version.
- [3.22-edited-files-record](3.22-edited-files-record.md): A running seed did not notice that `models/HASH.files` named a good copy.
- [3.3-early-change-undoes-a-ban](3.3-early-change-undoes-a-ban.md): Changes signed in a restored folder undid newer ones.
- [3.4-stolen-rotation-restores-old-trackers](3.4-stolen-rotation-restores-old-trackers.md): `rotate-key --stolen` in a restored folder sent the swarm to a tracker that had been removed.
- [3.5-concurrent-trackers-lose-a-change](3.5-concurrent-trackers-lose-a-change.md): Two `kestrel trackers` commands at once both succeeded, and one undid the other.
- [3.6-file-changed-during-sample-chats](3.6-file-changed-during-sample-chats.md): A file that was replaced during the sample chats was signed all the same.
- [3.7-mixture-is-signed](3.7-mixture-is-signed.md): `publish` signed a mixture of two files when one was written over the other and the time was kept.
- [3.8-stolen-seed-key-stays-admitted](3.8-stolen-seed-key-stays-admitted.md): Whoever had ever had a seed's key was in the swarm for good.
- [3.9-restored-folder-cannot-revoke](3.9-restored-folder-cannot-revoke.md): After a restore, an invite that was made since the backup could never be revoked.
- [4.1-another-swarm-answers](4.1-another-swarm-answers.md): While `serve --join B` ran, commands meant for swarm A silently acted on B.
- [4.10-stop-sends-no-error](4.10-stop-sends-no-error.md): When `serve` stopped, half a streamed reply passed for a whole one behind nginx.
- [4.11-failure-looks-complete](4.11-failure-looks-complete.md): Behind nginx, an unstreamed chat that failed after 90 s was a well-formed 200.
- [4.12-typed-marks-are-lost](4.12-typed-marks-are-lost.md): Typed Hindi, Thai or Persian reached the model with its marks torn off.
- [4.13-page-drops-text-after-tag](4.13-page-drops-text-after-tag.md): Once a reply had named a tag such as `<code>`, the page hid later text.
- [4.14-page-hides-retired-version](4.14-page-hides-retired-version.md): The chat page did not say that a reply came from a replaced version.
- [4.15-export-old-version-silently](4.15-export-old-version-silently.md): `export` wrote a replaced version without saying so.
- [4.16-date-changes-the-reply](4.16-date-changes-the-reply.md): The same request got another reply on another day.
- [4.17-run-ignores-context](4.17-run-ignores-context.md): Under `serve`, `run --context N` gave another reply than the full file with the same flag.
- [4.2-stopped-reply-changes-version](4.2-stopped-reply-changes-version.md): After a stopped reply, a conversation went on with other weights.
- [4.3-same-opening-changes-version](4.3-same-opening-changes-version.md): A conversation moved to other weights when another opened alike.
- [4.4-restart-changes-version](4.4-restart-changes-version.md): After `serve` restarted, a conversation went on with new weights.
- [4.5-paused-node-falls-back](4.5-paused-node-falls-back.md): On a paused node, a request that the newest version refused was answered by a replaced one.
- [4.6-forged-link-freezes](4.6-forged-link-freezes.md): One forged link made a machine ignore every later catalogue.
- [4.7-temperature-0-not-greedy](4.7-temperature-0-not-greedy.md): At temperature 0 the API applied a repeat penalty from the model's file.
- [4.8-broken-model-answers](4.8-broken-model-answers.md): The swarm answered with a model that llama.cpp's own loader refuses.
- [4.9-run-hides-cut-off-reply](4.9-run-hides-cut-off-reply.md): A reply that filled the context ended in mid-sentence with exit status 0.
- [5.1-required-call-quotes-strings](5.1-required-call-quotes-strings.md): In a required call, an optional string arrived with a second pair of quotes.
- [5.10-call-of-unoffered-tool](5.10-call-of-unoffered-tool.md): The client got a call of a tool that it had not offered.
- [5.11-content-broken-at-mark](5.11-content-broken-at-mark.md): Text that only looked like the opening of a call was changed.
- [5.12-markup-reaches-content](5.12-markup-reaches-content.md): An unreadable call, and an unknown family's reasoning, reached the client as content.
- [5.13-oneof-is-anyof](5.13-oneof-is-anyof.md): A reply could match two alternatives of `oneOf`.
- [5.14-parameter-named-items](5.14-parameter-named-items.md): A tool with a parameter named `items` could not be used.
- [5.2-call-or-text-dropped](5.2-call-or-text-dropped.md): An unreadable call, and text after a call, vanished if the reply had one readable call.
- [5.3-strings-become-numbers](5.3-strings-become-numbers.md): A string argument became a number or null when its type was behind a reference.
- [5.4-later-system-message](5.4-later-system-message.md): A system message in the middle of a conversation never reached some models.
- [5.5-tool-results-mispaired](5.5-tool-results-mispaired.md): Tool results were paired with calls by position.
- [5.6-grammar-cuts-values](5.6-grammar-cuts-values.md): A schema's grammar cut valid values short.
- [5.7-required-call-ignores-schema](5.7-required-call-ignores-schema.md): A required call ignored most of its schema in families that write arguments between tags.
- [5.8-schema-keywords-ignored](5.8-schema-keywords-ignored.md): Several keywords of JSON Schema were neither enforced nor refused.
- [5.9-strict-tools-ignored](5.9-strict-tools-ignored.md): A tool's `strict` was accepted and ignored.
- [6.1-long-certificates](6.1-long-certificates.md): Any stranger could run a node out of memory with long TLS certificates.
- [6.10-false-seeds](6.10-false-seeds.md): Idle names that called themselves seeds kept a tracker from getting a new manifest.
- [6.11-same-hash-other-size](6.11-same-hash-other-size.md): A manifest that listed a real slice's hash with another size made its holders panic at an audit.
- [6.12-ui-reply-crashes-serve](6.12-ui-reply-crashes-serve.md): One request to `/ui/replies` made `serve` exit with a panic.
- [6.13-item-references](6.13-item-references.md): Two requests to `/v1/responses` made `serve` run out of memory.
- [6.14-web-source-reaches-lan](6.14-web-source-reaches-lan.md): An operator could have volunteers send requests into their own networks, by naming a tracker on loopback.
- [6.15-junk-uses-the-monthly-cap](6.15-junk-uses-the-monthly-cap.md): Junk from a stranger used up a volunteer's monthly cap.
- [6.16-zones-aim-dials](6.16-zones-aim-dials.md): A member could aim a volunteer's dials at the volunteer's own IPv6 network.
- [6.2-no-invite-needed](6.2-no-invite-needed.md): Somebody who only found the port of `kestrel share` could rebuild its link.
- [6.3-tiny-quic-frames](6.3-tiny-quic-frames.md): One-byte QUIC frames cost a node 200 times their window.
- [6.4-unread-chunks](6.4-unread-chunks.md): A member who asked for chunks and read nothing held 3 MB of the seed's memory with each connection.
- [6.5-unread-answers](6.5-unread-answers.md): A member who read no answers held 45 MB of a tracker's memory with each connection.
- [6.6-long-frames](6.6-long-frames.md): A connection to a tracker could hold an unfinished message of 16 MiB.
- [6.7-retired-connection-ids](6.7-retired-connection-ids.md): Retired QUIC connection ids held megabytes of the seed's memory for each connection.
- [6.8-private-slices-advertised](6.8-private-slices-advertised.md): Slices that a private chat fetched again were advertised at the next start.
- [6.9-history-while-private](6.9-history-while-private.md): A private machine wrote what was typed into `history`.
- [7.1-manifest-thrown-away](7.1-manifest-thrown-away.md): A manifest that took over 15 s to arrive was thrown away and asked for again.
- [7.10-idle-neighbours-fill-donors](7.10-idle-neighbours-fill-donors.md): Twenty idle chatters of one network kept everybody else there from every donor.
- [7.11-silent-tcp-session](7.11-silent-tcp-session.md): A silent session with a tracker over TCP was never dialled again.
- [7.12-failed-punch-remembered](7.12-failed-punch-remembered.md): Four seconds of packet loss cut a chatter off from donors for half an hour.
- [7.13-seed-backoff-outlasts-patience](7.13-seed-backoff-outlasts-patience.md): With the tracker down, the wait before redialling the seed outlasted a chat.
- [7.14-ipv6-only](7.14-ipv6-only.md): A firewalled node with only one IPv6 address never dialled IPv6.
- [7.15-web-redirect-sticks](7.15-web-redirect-sticks.md): One redirect to a maintenance page cut a running node off from a web server until a restart.
- [7.16-suspended-run-blocks-the-model](7.16-suspended-run-blocks-the-model.md): A suspended `kestrel run` blocked every other chat with its model.
- [7.17-two-models-crowd-the-cache](7.17-two-models-crowd-the-cache.md): Two chats with two models stalled, and failed with `no room on this disk`.
- [7.18-lowered-cache-fails-loaded-model](7.18-lowered-cache-fails-loaded-model.md): After the cache was lowered, a loaded model's chats failed.
- [7.19-stalled-pass-hangs](7.19-stalled-pass-hangs.md): A chat had neither a reply nor an error when llama.cpp stopped inside a pass.
- [7.2-full-disks-report-free-room](7.2-full-disks-report-free-room.md): Donors whose real disks were full reported their caps as free room.
- [7.20-sound-model-refused](7.20-sound-model-refused.md): Laguna M.1, and DeepSeek V4 with its block for multi-token prediction, could not be loaded by any chatter.
- [7.21-deleted-part-file-fails-chat](7.21-deleted-part-file-fails-chat.md): A slice whose file was deleted before its sync failed the chat.
- [7.22-stopped-while-waiting-for-a-manifest](7.22-stopped-while-waiting-for-a-manifest.md): A first chat that was stopped for a minute failed the moment that it woke.
- [7.23-listed-version-unknown](7.23-listed-version-unknown.md): `MODEL@VERSION` from `kestrel list` was unknown until the bare name had been used.
- [7.24-pull-needs-a-tracker](7.24-pull-needs-a-tracker.md): With the host down, `pull` failed for want of the popularity counts.
- [7.25-export-beside-chat-no-room](7.25-export-beside-chat-no-room.md): `export` through a small cache failed if a chat was going on.
- [7.26-web-under-cap](7.26-web-under-cap.md): With only a web server, a cap of 2 Mbit/s failed every chat.
- [7.27-low-download-cap](7.27-low-download-cap.md): Under a very low download cap, chats failed beside a healthy seed.
- [7.28-web-connection-limit](7.28-web-connection-limit.md): A web server that limits connections starved a node.
- [7.29-web-short-ranges](7.29-web-short-ranges.md): A web server that answers a range with a shorter one could not feed a chat.
- [7.3-new-model-blocks-repair](7.3-new-model-blocks-repair.md): While a large new model trickled from the seed, no other model was repaired.
- [7.30-removed-folder-never-refills](7.30-removed-folder-never-refills.md): A donor whose `slices` folder was removed never stored a slice again.
- [7.4-dead-web-server-starves-other-models](7.4-dead-web-server-starves-other-models.md): One model's dead web server stopped other models from getting copies, and new donors from passing probation.
- [7.5-hopeless-orders-bar-donors](7.5-hopeless-orders-bar-donors.md): Orders for slices that nobody could supply barred their donors from all other repair.
- [7.6-slow-or-dead-name-server](7.6-slow-or-dead-name-server.md): When the tracker's name resolved slowly or not at all, donors behind NAT failed every audit.
- [7.7-seed-known-by-loopback](7.7-seed-known-by-loopback.md): A server that resolved its own name to 127.0.1.1 announced its seed at a loopback address.
- [7.8-tracker-cut-from-the-holders](7.8-tracker-cut-from-the-holders.md): While a tracker answered but had lost the holders, a chat failed without trying the seed.
- [7.9-slow-link-many-sources](7.9-slow-link-many-sources.md): On a slow link a chat asked many holders at once, and failed while its link was full.
- [8.1-share-ignores-pause](8.1-share-ignores-pause.md): On a machine that ran `share` or `host`, `pause` and `config max-upload` did nothing.
- [8.10-import-refused-by-cache](8.10-import-refused-by-cache.md): A model that was imported in place was refused because the cache was small.
- [8.11-shared-slices-counted-twice](8.11-shared-slices-counted-twice.md): `status` asked for more disk although every slice had three copies.
- [8.12-frozen-child-outlives-parent](8.12-frozen-child-outlives-parent.md): A frozen llama.cpp process outlived its killed parent.
- [8.13-retry-after-cut](8.13-retry-after-cut.md): A `Retry-After` was cut to ten minutes, and forgotten by the next command.
- [8.14-web-over-16-requests](8.14-web-over-16-requests.md): A machine that donated and pulled made more than 16 requests at a time to a web server.
- [8.2-pause-not-heard](8.2-pause-not-heard.md): `pause` reported success when it could not reach the running node.
- [8.3-monthly-cap-uncounted](8.3-monthly-cap-uncounted.md): Traffic was not counted when a command ended by a closed pipe or terminal.
- [8.4-max-connections](8.4-max-connections.md): `max-connections` limited only callers.
- [8.5-no-idle-fetch-relays](8.5-no-idle-fetch-relays.md): A node with `no-idle-fetch` fetched slices for other people.
- [8.6-prefetch-outlasts-ten-minutes](8.6-prefetch-outlasts-ten-minutes.md): Fetching in the background went on long after ten minutes without use.
- [8.7-raised-headroom-frees-nothing](8.7-raised-headroom-frees-nothing.md): Raising `headroom` on a running donor freed nothing.
- [8.8-rm-frees-nothing](8.8-rm-frees-nothing.md): `rm` could not free a model that two swarms published, and reported bytes that it had not freed.
- [8.9-import-checks-first-slice-only](8.9-import-checks-first-slice-only.md): `import` compared only the first slice of the header.
- [9.1-repair-sticks-behind-symmetric-nat](9.1-repair-sticks-behind-symmetric-nat.md): With full disks and a donor behind symmetric NAT, slices stayed below three copies for good.
- [9.11-overloaded-tracker](9.11-overloaded-tracker.md): An overloaded tracker dropped a few peers.
- [9.13-replaced-version-needs-a-slice](9.13-replaced-version-needs-a-slice.md): A conversation on a replaced version failed when it needed a new slice, although donors had that.
- [9.15-engine-holds-the-ram](9.15-engine-holds-the-ram.md): The engine kept its memory while another program ran short.
- [9.16-publish-waits-for-a-silent-server](9.16-publish-waits-for-a-silent-server.md): `publish URL` took five minutes to refuse a server that never answered.
- [9.16-run-waits-on-a-silent-pipe](9.16-run-waits-on-a-silent-pipe.md): `kestrel run MODEL PROMPT` waited for ever if its standard input was an open pipe that nobody wrote to.
- [9.18-paused-node-renews-its-port](9.18-paused-node-renews-its-port.md): A paused node went on renewing its port mapping with the router.
- [9.2-unexplained-late-repairs](9.2-unexplained-late-repairs.md): Some repairs on older code were late or never ended, and were not explained.
- [9.20-another-swarms-copies-dropped-for-room](9.20-another-swarms-copies-dropped-for-room.md): A donor that moved to another swarm deleted the first swarm's copies for room, with no witness.
- [9.21-fill-leaves-out-tables](9.21-fill-leaves-out-tables.md): Fetching the rest of a model left out its lookup table.
- [9.22-trimmed-history-changes-version](9.22-trimmed-history-changes-version.md): A conversation lost its version when its history was trimmed or edited, or after 4,096 other replies.
- [9.23-unsafe-defaults](9.23-unsafe-defaults.md): Some of an operator's defaults trusted more than they should.
- [9.24-software-vulkan-crashes](9.24-software-vulkan-crashes.md): llama.cpp crashed on the software device of Mesa 22's Vulkan driver.
- [9.4-crowd-delays-first-copies](9.4-crowd-delays-first-copies.md): Under a crowd, half of a new model had no donor copy after 400 s.
- [9.6-service-runs-unconfined](9.6-service-runs-unconfined.md): `service install` as root ran the node with none of the packaged unit's confinement.
- [9.7-another-user-deletes-a-model](9.7-another-user-deletes-a-model.md): Any other user of the machine could delete a model, with no key.
- [9.8-four-networks-with-false-sponsors](9.8-four-networks-with-false-sponsors.md): Four networks that named false sponsors could keep some of their names outside the throttle.
- [9.9-old-invite-after-lost-seed-key](9.9-old-invite-after-lost-seed-key.md): With no tracker, an old invite was useless once the seed had lost its key.
- [a-move-overwrote-a-tuned-copy](a-move-overwrote-a-tuned-copy.md): `export --move` overwrote a file that had replaced an imported one.
- [absent-seed-is-called-lack-of-disk](absent-seed-is-called-lack-of-disk.md): While the seed was away, `status` asked an enrolled swarm for disk that it did not need.
- [address-change-fails-web-chat](address-change-fails-web-chat.md): A chat with a web model failed when the laptop got another address.
- [adopted-copies-count-unsynced](adopted-copies-count-unsynced.md): A donor vouched for its owner's chat weights that had just been copied and had not reached the disk.
- [advised-donors-are-not-enough](advised-donors-are-not-enough.md): `status` said that one more donor would be enough, where three were needed.
- [alert-is-silent-with-no-donors](alert-is-silent-with-no-donors.md): With no donor left, a restart of `host` silenced the guide's only alert.
- [allow-origin-with-slash-does-nothing](allow-origin-with-slash-does-nothing.md): `allow-origin https://chat.example/` was accepted, but allowed nobody.
- [alt-arrow-moves-one-letter](alt-arrow-moves-one-letter.md): Alt-Left moved by one letter, on terminals that send it as Esc and Left.
- [anchor-in-a-group-cuts-the-value](anchor-in-a-group-cuts-the-value.md): A pattern with an anchor in only one alternative silently cut a value.
- [angle-brackets-miscount-length](angle-brackets-miscount-length.md): In a required call between tags, a valid string with `<` in it could not be ended.
- [another-chat-evicts-the-only-copy-of-a-saved-model](another-chat-evicts-the-only-copy-of-a-saved-model.md): A chat with one model silently destroyed the only copy of another that the user had saved.
- [answer-tags-reach-content](answer-tags-reach-content.md): The tags around an answer of Hunyuan or ERNIE came as content.
- [answer-tags-reach-the-content](answer-tags-reach-the-content.md): An answer kept its `<answer>` tags if it began with a space.
- [answer-that-begins-with-think-is-empty](answer-that-begins-with-think-is-empty.md): An answer that began by naming `<think>` came as reasoning.
- [answer-that-names-both-tags-loses-its-start](answer-that-names-both-tags-loses-its-start.md): An answer that began by naming both tags of reasoning lost its start.
- [argument-name-forges-a-message](argument-name-forges-a-message.md): The name of an earlier call's argument could still forge a system message.
- [asked-for-response-tags-are-removed](asked-for-response-tags-are-removed.md): `<response>` tags that the user had asked for were removed.
- [assistant-texts-run-together](assistant-texts-run-together.md): Two texts of the assistant's ran together if thinking or a call stood between them.
- [audit-overtaken-by-a-deletion-fails](audit-overtaken-by-a-deletion-fails.md): An audit that read a slice just as the donor deleted it counted as failed.
- [background-pull-ends-at-republish](background-pull-ends-at-republish.md): A background pull ended without a word when the model was published again.
- [background-pull-forgotten](background-pull-forgotten.md): A background pull could be forgotten.
- [background-pull-never-crosses-nat](background-pull-never-crosses-nat.md): `pull --background` fetched nothing from donors that only a relay could reach.
- [bad-mirror-hides-signed-address](bad-mirror-hides-signed-address.md): A volunteer's mirror that was busy, or sent wrong bytes, failed every chat.
- [bad-variable-lifts-its-limit](bad-variable-lifts-its-limit.md): A limit in a variable that could not be read counted as none for `publish`.
- [ban-after-a-chown-sends-a-version-that-nobody-has](ban-after-a-chown-sends-a-version-that-nobody-has.md): After `chown -R`, a ban sent out a replacement that nobody had.
- [ban-beside-a-release-undoes-it](ban-beside-a-release-undoes-it.md): A `ban` that ran beside a `release` took the release back.
- [ban-goes-whole-after-a-tracker-was-late](ban-goes-whole-after-a-tracker-was-late.md): A tracker that had once been late with a change sent the next one whole.
- [ban-near-tracker-breaks-relay](ban-near-tracker-breaks-relay.md): A ban in the tracker's own network broke every relayed connection.
- [ban-on-a-slow-line](ban-on-a-slow-line.md): A ban still took ten seconds now and then, behind manifests on a slow line.
- [ban-waits-behind-a-manifest](ban-waits-behind-a-manifest.md): A ban took more than seconds to reach the peers to which a slow tracker was sending a large manifest.
- [banned-friend-spends-monthly-cap](banned-friend-spends-monthly-cap.md): The page of a `share` served a banned network, which could use up the monthly cap.
- [banned-node-hides-the-ban](banned-node-hides-the-ban.md): A banned node's `/healthz` and `leave` did not name the ban.
- [bare-headroom-fills-the-disk](bare-headroom-fills-the-disk.md): `config headroom 20` silently removed the guard against a full disk.
- [bent-fence-runs-a-shown-call](bent-fence-runs-a-shown-call.md): A call that was shown in code was still made if the fences were miscounted, or the block had none.
- [big-donor-pins-fourth-copies](big-donor-pins-fourth-copies.md): Where nobody is enrolled, a large donor that joins late can leave repair without room.
- [borrowed-signature-loses-tools](borrowed-signature-loses-tools.md): A model with a known family's signature was not shown its tools, or its calls came as content.
- [borrowed-signature-shows-reasoning](borrowed-signature-shows-reasoning.md): MiniMax M3's reasoning came as its answer, with its tags.
- [branching-schema-holds-the-engine](branching-schema-holds-the-engine.md): A strict tool whose references branch held the engine while its call was validated.
- [brief-pin-makes-a-cache-seem-full](brief-pin-makes-a-cache-seem-full.md): One chat's look for its slices could make a small cache seem full to another.
- [broken-second-call-fails-one-call](broken-second-call-fails-one-call.md): With `parallel_tool_calls: false`, a broken second call failed the sound first one.
- [bursty-web-server-stalls-pull](bursty-web-server-stalls-pull.md): A web server that limited its rate but allowed a small burst stalled a pull.
- [busy-mirror-is-left-for-a-blocked-hub](busy-mirror-is-left-for-a-blocked-hub.md): Where Hugging Face is blocked, each refusal by the mirror cost 20 s, and a mirror that limits its rate failed every chat.
- [cached-import-refused-by-cache](cached-import-refused-by-cache.md): An imported model was still refused for a small cache if it had been used before the import.
- [call-after-a-quoted-line-comes-as-content](call-after-a-quoted-line-comes-as-content.md): A real call came as content if the reply's last line was a quotation.
- [call-further-down-an-indented-block-is-made](call-further-down-an-indented-block-is-made.md): A call that was shown in an indented block was made unless it came first in that block.
- [call-in-a-block-of-code-is-made](call-in-a-block-of-code-is-made.md): A call that the model only showed in a block of code was made.
- [call-in-a-list-item-comes-as-content](call-in-a-list-item-comes-as-content.md): A real call came as content in an indented paragraph of a list, or between stray backticks.
- [call-in-a-nested-list-comes-as-content](call-in-a-nested-list-comes-as-content.md): A real call came as content in a paragraph of a list within a list.
- [call-in-code-after-chinese-is-made](call-in-code-after-chinese-is-made.md): A call that was only shown was made, in inline code after Chinese, in a list's code, or in a quoted sentence.
- [call-in-open-reasoning-lost](call-in-open-reasoning-lost.md): A tool call that a model began without closing its reasoning was lost.
- [call-in-other-quotation-marks-is-made](call-in-other-quotation-marks-is-made.md): A tool call that was only quoted was made, if the quotation was in other marks or ran over several lines.
- [call-loses-its-line-ends](call-loses-its-line-ends.md): With MiMo's template, a call's text lost its first and last line breaks.
- [call-shown-after-a-real-one-is-made](call-shown-after-a-real-one-is-made.md): A shown call was made after a real one, at a limit on tokens, or in a quotation.
- [call-that-may-only-be-shown-is-made](call-that-may-only-be-shown-is-made.md): A tool call is made if its reply reads the same whether the call is shown or meant.
- [cancel-fails-after-withdrawal](cancel-fails-after-withdrawal.md): `pull --cancel` failed once the model had been withdrawn.
- [cancelled-schemas-shut-out-others](cancelled-schemas-shut-out-others.md): Four abandoned requests with a slow schema made everybody else's schemas fail.
- [carrier-neighbour-has-your-lan-dialled](carrier-neighbour-has-your-lan-dialled.md): A stranger behind the same provider's NAT could have a chatter dial any address in its home.
- [catch-up-adopts-older-catalogue](catch-up-adopts-older-catalogue.md): `catch-up` could take the folder back to an older charter.
- [catch-up-advice-releases-a-staged-version](catch-up-advice-releases-a-staged-version.md): Doing what `catch-up` asked released a version that was only staged.
- [catch-up-after-a-move-loses-the-seeds-address](catch-up-after-a-move-loses-the-seeds-address.md): `catch-up` after a move under the same name lost the seed's address.
- [catch-up-after-a-theft-undoes-the-move](catch-up-after-a-theft-undoes-the-move.md): After a theft, `catch-up` sent a moved swarm back to its lost server.
- [catch-up-after-an-upgrade-brings-back-an-old-licence](catch-up-after-an-upgrade-brings-back-an-old-licence.md): `catch-up` after an upgrade brought back a licence that had been corrected.
- [catch-up-after-theft-drops-live-tracker](catch-up-after-theft-drops-live-tracker.md): After a theft and a restore, `catch-up` put a dead tracker in place of the live one.
- [catch-up-after-upgrade-undoes-changes](catch-up-after-upgrade-undoes-changes.md): Without a common ancestor, `catch-up` undid the swarm's changes or dropped the folder's.
- [catch-up-drops-a-staged-models-licence](catch-up-drops-a-staged-models-licence.md): `catch-up` dropped the licence that the operator had given a staged model.
- [catch-up-drops-a-version-that-was-staged-again](catch-up-drops-a-version-that-was-staged-again.md): `catch-up` withdrew a version that one side had staged again and the other had released.
- [catch-up-forgets-a-waiting-release](catch-up-forgets-a-waiting-release.md): After a restore, `catch-up` silently dropped a release that was waiting for the seed.
- [catch-up-forgets-where-it-parted](catch-up-forgets-where-it-parted.md): `catch-up` could lose track of where a folder and the swarm had parted, and then drop the folder's own changes.
- [catch-up-in-a-third-folder-undoes-changes](catch-up-in-a-third-folder-undoes-changes.md): `catch-up` in a folder that was older than a fork undid the swarm's newest changes.
- [catch-up-inherits-a-thiefs-discard](catch-up-inherits-a-thiefs-discard.md): `catch-up` could take a thief's `discard` unseen.
- [catch-up-keeps-a-self-confirmed-release](catch-up-keeps-a-self-confirmed-release.md): `catch-up` kept a release that only the restored server's own tracker had confirmed.
- [catch-up-leaves-old-key](catch-up-leaves-old-key.md): `catch-up` left a replaced signing key in the folder.
- [catch-up-lifts-a-repeated-ban](catch-up-lifts-a-repeated-ban.md): `catch-up` lifted a ban that the operator had just made.
- [catch-up-loses-tracker-changes](catch-up-loses-tracker-changes.md): `catch-up` and `rotate-key --stolen` kept one side's whole charter.
- [catch-up-releases-a-cancelled-version](catch-up-releases-a-cancelled-version.md): `catch-up` offered everyone a staged version that the operator had cancelled.
- [catch-up-releases-a-superseded-staged-version](catch-up-releases-a-superseded-staged-version.md): `catch-up` released a staged version that the swarm had replaced with another.
- [catch-up-removes-a-seed-that-came-back](catch-up-removes-a-seed-that-came-back.md): `catch-up` removed a seed that had been let back in since the backup.
- [catch-up-reopens-closed-swarm](catch-up-reopens-closed-swarm.md): `catch-up --keep mine` or `--keep swarm` brought revoked invites back, and could open a closed swarm.
- [catch-up-revives-removed-node](catch-up-revives-removed-node.md): `catch-up --keep` brought back a seed or a tracker that the other side had removed.
- [catch-up-revives-withdrawn-model](catch-up-revives-withdrawn-model.md): After a restore, `catch-up` listed again a model that had been withdrawn while another's `publish` was waiting for the seed.
- [catch-up-revokes-donors-that-were-enrolled-again](catch-up-revokes-donors-that-were-enrolled-again.md): `catch-up` revoked the donors that had been enrolled again after a stolen folder.
- [catch-up-shuts-the-operator-out](catch-up-shuts-the-operator-out.md): After `catch-up`, the operator's own commands were refused by a swarm that had been closed since the backup.
- [catch-up-then-rotation-undoes-changes](catch-up-then-rotation-undoes-changes.md): After `catch-up` from a partly up-to-date donor, `rotate-key` undid newer changes.
- [catch-up-turns-replaced-into-withdrawn](catch-up-turns-replaced-into-withdrawn.md): After `catch-up`, a version that the swarm had only replaced counted as withdrawn.
- [catch-up-turns-withdrawn-into-replaced](catch-up-turns-withdrawn-into-replaced.md): After `catch-up`, a withdrawn version counted as replaced.
- [catch-up-undoes-a-second-revocation](catch-up-undoes-a-second-revocation.md): `catch-up` let in a donor that had just been revoked.
- [catch-up-undoes-a-waiting-rollback](catch-up-undoes-a-waiting-rollback.md): `catch-up` undid a rollback that was waiting for the seed.
- [catch-up-undoes-a-withdrawal-for-a-description](catch-up-undoes-a-withdrawal-for-a-description.md): `catch-up` undid a withdrawal or a replacement for the sake of a description.
- [catch-up-undoes-a-withdrawal-for-an-address](catch-up-undoes-a-withdrawal-for-an-address.md): `catch-up` undid a withdrawal or a replacement for the sake of a web address.
- [catch-up-wakes-the-old-seed](catch-up-wakes-the-old-seed.md): After a move, `catch-up` on the old server set its seed against the new one.
- [changed-first-part-hides-all-parts](changed-first-part-hides-all-parts.md): If the first part of a split model changed on its web server, no other part was fetched.
- [chat-and-export-starve-each-other-under-a-cap](chat-and-export-starve-each-other-under-a-cap.md): Under `max-download`, a chat and an export in a small cache starve each other for ever.
- [chat-that-waits-out-an-outage-gets-a-replaced-version](chat-that-waits-out-an-outage-gets-a-replaced-version.md): A new conversation that waits out an outage downloads the replaced version, and is answered by it.
- [chats-deadlock-in-a-small-cache](chats-deadlock-in-a-small-cache.md): Chats at the same time, through a small cache, hung with no error.
- [chatters-hide-witnesses](chatters-hide-witnesses.md): In a crowded swarm, `leave` and a lowered cap found no witness, although other donors had every slice.
- [child-is-another-program](child-is-another-program.md): After the program's file was replaced or deleted, a running node could not start llama.cpp.
- [cleaned-cache-stops-offline-chats](cleaned-cache-stops-offline-chats.md): Cleaning the user's cache folder stopped offline chats with real models.
- [cleared-setting-skips-defaults](cleared-setting-skips-defaults.md): Clearing a saved limit left the packaged service with none until its restart.
- [closing-tag-in-a-code-block-ends-the-answer](closing-tag-in-a-code-block-ends-the-answer.md): A closing tag within an enclosed answer was taken for the answer's end.
- [commands-hear-only-four-rivals](commands-hear-only-four-rivals.md): The operator's commands heard of only four rivals.
- [commands-ignore-offline](commands-ignore-offline.md): `status`, `doctor` and the operator's commands sent packets while traffic was stopped.
- [commands-ignore-pause](commands-ignore-pause.md): The operator's commands used the network during a pause.
- [common-exchange-changes-version](common-exchange-changes-version.md): A trimmed conversation moved to other weights if it began or ended with a common exchange.
- [common-exchange-dispels-private-doubt](common-exchange-dispels-private-doubt.md): After a private restart, an old conversation that ended with thanks went to the new version.
- [config-disk-misleads](config-disk-misleads.md): `config disk` promised what a restart would not do, broke a stopped donor's service, and refused to go back to a default.
- [config-ends-leave](config-ends-leave.md): Changing any limit while `leave` ran made it give up.
- [config-hides-that-host-is-stopped](config-hides-that-host-is-stopped.md): A server had stopped at its cap, but `config` showed no limit and no pause.
- [config-saves-unusable-value](config-saves-unusable-value.md): `config patience 0s` was saved, and every later command failed.
- [config-shows-a-limit-that-it-refuses](config-shows-a-limit-that-it-refuses.md): `config` showed "unlimited" as a 0 that it refused, and flags refused the word.
- [confined-service-cannot-read-its-copies](confined-service-cannot-read-its-copies.md): A service that was installed again could not read its copies on a linked drive.
- [confined-service-misses-monthly-cap](confined-service-misses-monthly-cap.md): A confined service did not count what root's seed had sent toward the monthly cap.
- [containers-count-one-file-thrice](containers-count-one-file-thrice.md): Donors in containers counted one imported file as three copies.
- [control-tag-is-dropped-from-content](control-tag-is-dropped-from-content.md): A tag that the vocabulary calls a control token is dropped from the content.
- [copied-folder-commands-the-original](copied-folder-commands-the-original.md): Commands in a copy of a data folder acted on the original.
- [copies-in-one-network-never-make-room](copies-in-one-network-never-make-room.md): Copies that did not count, because their network had two already, never made room.
- [copy-fails-for-another-versions-header](copy-fails-for-another-versions-header.md): `import --copy` failed for want of the header of a version that only shared the file's weights.
- [copy-leaves-an-imported-version-in-the-file](copy-leaves-an-imported-version-in-the-file.md): `import --copy` left a replaced version in the file, if that had been imported under another header.
- [copy-leaves-end-of-old-header-in-file](copy-leaves-end-of-old-header-in-file.md): `import --copy` left part of a replaced version's header in the file.
- [copy-leaves-old-header-in-file](copy-leaves-old-header-in-file.md): `import --copy` left a replaced version's header in the file.
- [copy-of-a-new-version-takes-the-old](copy-of-a-new-version-takes-the-old.md): `import --copy` of a new version failed for want of room for the old one.
- [copy-of-a-partial-version-evicts-a-whole-one](copy-of-a-partial-version-evicts-a-whole-one.md): `import --copy` reported success although a version that the file had in part left no room for the others.
- [copy-of-old-header-evicts-the-new](copy-of-old-header-evicts-the-new.md): `import --copy` evicted a slice of the listed version for a replaced version's header.
- [copy-of-three-versions-evicts-one](copy-of-three-versions-evicts-one.md): `import --copy` reported success although a third version had evicted another.
- [counting-tokens-waits-in-silence](counting-tokens-waits-in-silence.md): A first `count_tokens` gave no sign of life while it waited for weights.
- [crowded-swarm-evicts-for-ever](crowded-swarm-evicts-for-ever.md): A donor that is too small for a needy slice deletes and fetches a spare copy for ever.
- [ctrl-w-deletes-earlier-words](ctrl-w-deletes-earlier-words.md): Ctrl-W after a word that is not ASCII also deleted the text before it.
- [cut-doubtful-quotation-makes-the-call](cut-doubtful-quotation-makes-the-call.md): A limit that cuts a quotation with a doubtful opening makes its call.
- [cut-off-tracker-displaces-withdrawn-model](cut-off-tracker-displaces-withdrawn-model.md): A second tracker that had lost sight of some donors had a withdrawn model's last copies deleted.
- [cut-quotation-makes-the-call](cut-quotation-makes-the-call.md): A quoted tool call was made if the limit on tokens fell before the quotation's end.
- [cut-reply-passes-for-another-versions](cut-reply-passes-for-another-versions.md): A conversation changes version if its client cuts every reply to exactly another version's whole reply.
- [cut-seed-blocks-manifest](cut-seed-blocks-manifest.md): A peer that was cut off in mid-manifest kept a tracker from asking others in its network.
- [damaged-catalogue-runs-old-version](damaged-catalogue-runs-old-version.md): With one damaged file, an offline chat got the replaced version although the new one was whole.
- [damaged-gpu-library-stops-cpu-chats](damaged-gpu-library-stops-cpu-chats.md): A GPU library that was cut short crashed every chat, even with `--gpu-layers 0`.
- [damaged-slice-finds-no-room](damaged-slice-finds-no-room.md): A damaged slice failed a chat at once if the cache was crowded.
- [damaged-spare-is-never-mended](damaged-spare-is-never-mended.md): A donor never wrote a damaged spare file again, so two faults far apart lost a retired version.
- [damaged-ticket-outlives-stolen-folder](damaged-ticket-outlives-stolen-folder.md): A damaged ticket kept its name unusable after `--stolen-folder`.
- [dead-web-address-hides-the-live-one](dead-web-address-hides-the-live-one.md): One dead address of a web server failed every chat, although its other address worked.
- [dead-web-server-holds-shared-slices](dead-web-server-holds-shared-slices.md): One model's dead web server kept donors from copying another model that shared its slices.
- [dead-web-server-stops-rescue](dead-web-server-stops-rescue.md): While the first tracker was cut off from the seed and another model's web server was down, a new model got no copy.
- [decimal-comma-multiplies-limit](decimal-comma-multiplies-limit.md): A limit with a decimal comma was taken as ten or a hundred times as much.
- [decimal-num-ctx-is-refused](decimal-num-ctx-is-refused.md): Ollama's `num_ctx` was refused if it had a decimal point.
- [decimal-options-are-refused](decimal-options-are-refused.md): Ollama's whole-number options were refused if they had a decimal point.
- [declaring-a-theft-overwrites-the-spare-catalogue](declaring-a-theft-overwrites-the-spare-catalogue.md): `rotate-key --stolen` wrote over a spare catalogue that was ahead.
- [default-argument-changes-version](default-argument-changes-version.md): An agent's conversation changed version if its client filled in a call's defaults.
- [default-flag-refused](default-flag-refused.md): Under `serve`, `run` refused a flag that had `serve`'s own default value.
- [delete-replaced-deletes-withdrawn-model](delete-replaced-deletes-withdrawn-model.md): `leave --delete-replaced` deleted a withdrawn model whose name had been used again.
- [deleted-conversation-comes-back](deleted-conversation-comes-back.md): A conversation that was deleted in one tab came back from another.
- [deleted-folder-passes-for-a-drive](deleted-folder-passes-for-a-drive.md): A donor whose folder of slices was deleted took it for an absent drive, and never filled again.
- [denied-volunteer-misses-theft](denied-volunteer-misses-theft.md): A volunteer whom the trackers refused never heard of a theft, and went on running the thief's model.
- [dialable-spares-take-repair-room](dialable-spares-take-repair-room.md): On nearly full disks, fourth copies on a donor that could be dialled took the room that a repair needed.
- [discard-is-not-sent-without-a-seed](discard-is-not-sent-without-a-seed.md): `discard` did nothing while the seed was down.
- [disk-cap-is-refused-on-a-linked-drive](disk-cap-is-refused-on-a-linked-drive.md): A donor whose slices were on a larger drive could not be given its cap.
- [disk-with-no-size-sheds-copies](disk-with-no-size-sheds-copies.md): A donor on a disk that reports no size deleted its copies.
- [dismissed-catalogue-erases-lineage](dismissed-catalogue-erases-lineage.md): Dismissing a retired key's catalogue could erase the list of ancestors for good, so that a later restore undid changes.
- [displacement-takes-last-copies-before-spare-ones](displacement-takes-last-copies-before-spare-ones.md): A withdrawn model lost some slices altogether, while others kept five or six copies.
- [doctor-misses-old-host](doctor-misses-old-host.md): `doctor` said nothing of an old `host` that was still running.
- [donate-beside-a-busy-serve-never-returns](donate-beside-a-busy-serve-never-returns.md): `donate` beside a busy `serve` never returned.
- [donor-and-its-chatter-write-one-library](donor-and-its-chatter-write-one-library.md): A donor and its chatter both wrote the chatter's library.
- [donor-answered-a-staged-version](donor-answered-a-staged-version.md): A machine that donates answered a staged version.
- [donor-hides-old-slice-from-its-former-holder](donor-hides-old-slice-from-its-former-holder.md): A holder never told a neighbour of a slice that the neighbour had once had itself.
- [donor-hides-own-models](donor-hides-own-models.md): Under `donate`, the APIs hid a withdrawn model that the owner had pulled.
- [donor-ignores-lowered-cache](donor-ignores-lowered-cache.md): Under `donate`, or with nothing running, a lowered `cache` deleted nothing.
- [donor-on-btrfs-deletes-and-refetches](donor-on-btrfs-deletes-and-refetches.md): On btrfs, a donor at its headroom deleted slices and fetched them again, over and over.
- [donor-revoked-before-the-upgrade-stays-in](donor-revoked-before-the-upgrade-stays-in.md): A donor that 82c33128 had revoked by its id stayed in the swarm.
- [donor-with-one-connection-serves-nobody](donor-with-one-connection-serves-nobody.md): Donors at `max-connections 1` served hardly anybody.
- [donors-churn-beside-full-mirrors](donors-churn-beside-full-mirrors.md): Beside full mirrors, donors evicted and fetched the same slices for ever.
- [donors-first-stream-is-silent](donors-first-stream-is-silent.md): A donor's first streams gave no sign of life while its chatter started.
- [donors-forced-together-lose-slices](donors-forced-together-lose-slices.md): Donors that were forced to shrink at about the same time lost slices that would have fitted.
- [donors-listen-moves-the-host](donors-listen-moves-the-host.md): A donor's saved `listen` moved the operator's tracker and seed to other ports.
- [donors-of-one-network-forced-together-lose-slices](donors-of-one-network-forced-together-lose-slices.md): Donors of one network that are forced together use up each other's allowance, take minutes, and lose slices.
- [donors-still-churn-beside-full-mirrors](donors-still-churn-beside-full-mirrors.md): With two models short of room, a donor beside full mirrors still evicted and fetched for ever.
- [dot-matches-a-carriage-return](dot-matches-a-carriage-return.md): A pattern's `.` passes the validation for a carriage return.
- [doubtful-quotations-make-the-call](doubtful-quotations-make-the-call.md): A call was made from a quotation whose opening was doubtful.
- [download-holds-up-local-chats](download-holds-up-local-chats.md): A chat whose weights were all here waited out another chat's download.
- [draft-in-unopened-reasoning-is-made](draft-in-unopened-reasoning-is-made.md): A call that is drafted in reasoning which was never opened is made.
- [drive-lost-during-leave-is-thanked](drive-lost-during-leave-is-thanked.md): `leave` reported success when the drive with the slices went while it ran.
- [drive-lost-mid-fetch-ends-drive-check](drive-lost-mid-fetch-ends-drive-check.md): A few slices in the bare mount point made a donor stop looking for its drive.
- [drive-mounted-after-the-start-is-never-noted](drive-mounted-after-the-start-is-never-noted.md): A drive that was mounted after its donor had started was never missed.
- [dropped-call-changes-version](dropped-call-changes-version.md): With `parallel_tool_calls: false`, an unchanged conversation moved to other weights.
- [dry-run-hides-a-revoked-donor](dry-run-hides-a-revoked-donor.md): `catch-up --dry-run` did not show that a donor had been revoked.
- [each-command-deletes-more-under-a-hidden-snapshot](each-command-deletes-more-under-a-hidden-snapshot.md): Under a snapshot that cannot be seen, each command deleted another 256 MB.
- [earlier-build-keeps-a-thiefs-model-unreported](earlier-build-keeps-a-thiefs-model-unreported.md): A chatter of 82c33128 kept a thief's model, and the server reported nothing.
- [earlier-builds-serve-a-revoked-donor](earlier-builds-serve-a-revoked-donor.md): Nodes of an earlier build went on serving a donor that was revoked by its id.
- [earlier-call-arguments-changed](earlier-call-arguments-changed.md): The arguments of earlier calls were changed on their way back to the model.
- [early-change-keeps-old-server-alive](early-change-keeps-old-server-alive.md): After a move by the guide, the old server never stopped.
- [early-stolen-no-longer-says-behind](early-stolen-no-longer-says-behind.md): A `rotate-key --stolen` that had undone nothing did not leave the folder behind the swarm.
- [echoed-fields-refused](echoed-fields-refused.md): Two client packages were refused for fields that ask for nothing.
- [emptied-donors-folder-locks-its-chatter-out](emptied-donors-folder-locks-its-chatter-out.md): A chatter filled a donor's emptied folder, and was then refused its own slices.
- [empty-replies-change-the-version](empty-replies-change-the-version.md): Two empty replies handed a conversation to another version.
- [empty-reply-gives-the-replaced-version](empty-reply-gives-the-replaced-version.md): A new conversation whose first reply was empty got the replaced version.
- [empty-reply-is-forgotten](empty-reply-is-forgotten.md): A conversation changed version if its only unchanged reply was empty.
- [empty-reply-refuses-conversation](empty-reply-refuses-conversation.md): A conversation was refused for good after a reply that was stopped before its first token.
- [ending-reply-undoes-another-tabs-system-prompt](ending-reply-undoes-another-tabs-system-prompt.md): The end of a reply undid another tab's system prompt.
- [engine-loads-code-from-the-current-folder](engine-loads-code-from-the-current-folder.md): A chat ran any library that lay in the folder where Kestrel was started.
- [enrol-present-leaves-out-counted-donors](enrol-present-leaves-out-counted-donors.md): Just after a replacement, `enrol --present` left out five of six donors.
- [escaped-key-reaches-client](escaped-key-reaches-client.md): Kimi K3's parameter `R&D` reached the client as `R&amp;D`.
- [example-in-argument-replaces-another](example-in-argument-replaces-another.md): Markup that a Qwen3.5 argument quoted replaced another argument.
- [export-evicts-what-a-pull-fetched](export-evicts-what-a-pull-fetched.md): An export through a full cache evicted slices that a finished pull needed.
- [export-over-import-loses-model](export-over-import-loses-model.md): Exporting a model over the file that it was imported from left it unusable offline.
- [export-overwrites-a-moved-model](export-overwrites-a-moved-model.md): An export overwrote the file to which another model had been moved meanwhile.
- [export-overwrites-cached-import](export-overwrites-cached-import.md): An export could overwrite another model's imported file while that model was also cached.
- [export-succeeds-without-its-file](export-succeeds-without-its-file.md): An export reported success, and left the older file in place.
- [export-through-linked-folder](export-through-linked-folder.md): `export m ../FILE` in a linked folder overwrote a file in another folder.
- [export-trusts-a-second-import](export-trusts-a-second-import.md): `export` wrote over the only sound copy of another model, if a second imported file had rotted.
- [export-writes-over-a-published-model](export-writes-over-a-published-model.md): An operator's `export` destroyed another model's published file.
- [failed-copy-passes-as-old-version](failed-copy-passes-as-old-version.md): A failed `import --copy` of a new version exited 0, and reported the old version.
- [failed-eviction-beside-a-donor](failed-eviction-beside-a-donor.md): Making room beside a donor could delete slices and still fail.
- [failed-install-changes-swarm](failed-install-changes-swarm.md): A failed `service install --join` put the earlier service back in the other swarm.
- [failed-service-install-removes-the-service](failed-service-install-removes-the-service.md): A `service install` that failed left no service, and one with a typo said that it ran.
- [failed-stream-never-names-its-version](failed-stream-never-names-its-version.md): A stream that waited, sent some text and then failed never named its version.
- [failed-sync-is-retried-and-counts](failed-sync-is-retried-and-counts.md): A found file whose sync had failed counted after a second sync, which saved nothing.
- [fake-ip-tunnel](fake-ip-tunnel.md): Behind a tunnel that gives each name a stand-in address, no web server could be used.
- [fast-donors-strand-a-new-model](fast-donors-strand-a-new-model.md): Where nobody was trusted, a model that fitted never got three copies, so its release waited for ever.
- [fence-within-code-hides-a-call](fence-within-code-hides-a-call.md): A real call came as content after a block of code that had three backticks within a line.
- [fence-within-code-runs-a-shown-call](fence-within-code-runs-a-shown-call.md): A call that was shown in a block of code was made if the earlier text had a stray fence.
- [file-replaced-during-import](file-replaced-during-import.md): A file that was replaced during its import cost the cache's copy of the model.
- [finished-reply-waits-for-unneeded-weights](finished-reply-waits-for-unneeded-weights.md): With the swarm gone, a finished reply was held back for a minute, and so was everybody else's.
- [first-tracker-blocks-first-copies](first-tracker-blocks-first-copies.md): While the first tracker was cut off from the seed, a new model got no copy.
- [first-tracker-blocks-repair](first-tracker-blocks-repair.md): A first tracker that was cut off from the holders, or gave no orders, stopped all repair.
- [first-tracker-keeps-new-donors-on-probation](first-tracker-keeps-new-donors-on-probation.md): A first tracker that gave no orders kept every new donor on probation.
- [flaky-web-server-is-throttled](flaky-web-server-is-throttled.md): A web server that failed one request in ten made the node throttle itself.
- [forbidden-tokens-are-chosen](forbidden-tokens-are-chosen.md): Tokens that the model's file forbids were chosen.
- [force-asks-nobody-about-retired-slices-once-the-tracker-dies](force-asks-nobody-about-retired-slices-once-the-tracker-dies.md): Just after its tracker died, a forced donor with only retired slices deleted last copies before spare ones.
- [force-believes-a-restarted-tracker](force-believes-a-restarted-tracker.md): Just after a tracker's restart, `config disk --force` deleted last copies and kept spare ones.
- [force-believes-in-silent-unenrolled-donors](force-believes-in-silent-unenrolled-donors.md): `config disk --force` gave no warning when the only other holders had just gone silent.
- [force-deletes-last-before-spare](force-deletes-last-before-spare.md): `config disk --force` deleted a withdrawn model's last copies before its spare ones.
- [force-deletes-last-copies-before-spare-ones](force-deletes-last-copies-before-spare-ones.md): `config disk --force` deleted last copies, and kept slices that the seed and another donor had.
- [force-deletes-last-copies-for-a-download](force-deletes-last-copies-for-a-download.md): `--force` deleted last copies to keep room for a download.
- [force-deletes-what-it-has-just-proved](force-deletes-what-it-has-just-proved.md): `config disk --force` deleted slices that it had just proved to a leaver.
- [force-equates-dead-and-live-web-addresses](force-equates-dead-and-live-web-addresses.md): On a slow link, `--force` deleted a model that its web server had taken down, and kept one that it served.
- [force-forgets-a-holder-that-restarts](force-forgets-a-holder-that-restarts.md): `config disk --force` forgets a holder that restarts meanwhile, and deletes last copies before that holder's.
- [force-keeps-a-discarded-version](force-keeps-a-discarded-version.md): With no tracker, `--force` deleted the current version's last copies, and kept a discarded one.
- [force-outlives-its-command](force-outlives-its-command.md): `config disk --force` also forced a later, unforced change.
- [force-overlooks-unenrolled-donors](force-overlooks-unenrolled-donors.md): `config disk --force` deleted last copies, and kept slices that unenrolled donors had.
- [force-overlooks-unenrolled-donors-with-no-tracker](force-overlooks-unenrolled-donors-with-no-tracker.md): With no tracker, `config disk --force` deleted last copies before slices that unenrolled donors had.
- [force-takes-an-import-for-a-safe-copy](force-takes-an-import-for-a-safe-copy.md): `config disk --force` left slices only in an imported file, and kept those that the seed had.
- [force-takes-one-slice-for-a-version](force-takes-one-slice-for-a-version.md): `--force` deleted a last copy because the seed proved another slice of that version.
- [force-takes-three-imports-for-a-safe-copy](force-takes-three-imports-for-a-safe-copy.md): `config disk --force` took three imported files for as safe as the seed.
- [force-trusts-a-dead-donor](force-trusts-a-dead-donor.md): `--force` deleted last copies because the tracker still named a dead donor.
- [force-trusts-a-seed-whose-file-is-gone](force-trusts-a-seed-whose-file-is-gone.md): `--force` took last copies for spare ones, although the seed's file had been deleted.
- [force-trusts-a-seed-with-a-damaged-file](force-trusts-a-seed-with-a-damaged-file.md): `--force` deleted a listed model's last copies because the seed proved another of its slices.
- [force-waits-for-a-silent-swarm](force-waits-for-a-silent-swarm.md): With the swarm out of reach, `--force` took 26 s instead of 2.
- [forced-unenrolled-donors-overlook-each-other](forced-unenrolled-donors-overlook-each-other.md): Unenrolled donors that are forced together overlook each other, and slices that would have fitted are lost.
- [forgotten-mark-ends-privacy](forgotten-mark-ends-privacy.md): A chatter forgot that a folder which was away had private slices.
- [forgotten-repairs-fill-disks](forgotten-repairs-fill-disks.md): Where nobody is enrolled, restarts of donors and the tracker can fill small disks with fourth copies.
- [forked-catalogue-bears-out-a-deletion](forked-catalogue-bears-out-a-deletion.md): A tracker on another branch of the catalogue counted as having the donor's own.
- [fresh-slice-is-not-watched](fresh-slice-is-not-watched.md): A slice that was overwritten within 20 s of its arrival went on counting as a copy.
- [frozen-leave-skips-hand-over](frozen-leave-skips-hand-over.md): A `leave` that was stopped for 90 s gave up handing on as soon as it was continued.
- [frozen-seed-gets-unserved-model-announced](frozen-seed-gets-unserved-model-announced.md): While the seed hung, `ban` announced a waiting `publish`, and new chats failed.
- [full-browser-drops-a-collected-reply](full-browser-drops-a-collected-reply.md): A browser whose storage was full dropped a reply that it had collected.
- [full-catalogue-blocks-theft-remedy](full-catalogue-blocks-theft-remedy.md): `rotate-key --stolen` failed if the catalogue was nearly full.
- [full-disk-changes-a-conversations-version](full-disk-changes-a-conversations-version.md): A conversation that was held on a full disk went on with another version after a restart.
- [full-disk-forgets-a-revocation](full-disk-forgets-a-revocation.md): A donor that heard of a revocation on a full disk forgot it at a restart.
- [full-disk-forgets-the-monthly-cap](full-disk-forgets-the-monthly-cap.md): On a full disk, each command forgot its traffic, so `monthly-cap` was never reached.
- [full-disk-forgets-theft](full-disk-forgets-theft.md): A volunteer who heard of a theft while its disk was full ran the thief's model by its bare name afterwards.
- [full-disk-loses-conversations-version](full-disk-loses-conversations-version.md): A conversation that began on a full disk, or whose record once could not be read, went on with other weights.
- [full-disks-skip-hand-over](full-disks-skip-hand-over.md): Among full disks, a leaving donor was released while room was still being made for its slices.
- [full-invite-list](full-invite-list.md): Revoked invites used up a swarm's 1,024 places for good.
- [full-network-evicts-others](full-network-evicts-others.md): A network that had used up its share of a node's connections got more, and others lost theirs.
- [full-screen-erases-the-reply](full-screen-erases-the-reply.md): Once a conversation filled the terminal, its prompt vanished and typing erased the last reply.
- [full-stand-in-cuts-manifest](full-stand-in-cuts-manifest.md): A full stand-in hung up on a visitor in the middle of a manifest.
- [function-keys-type-letters](function-keys-type-letters.md): PageDown, F5 and Shift with an arrow put stray characters in a message.
- [gap-after-reasoning-stops-reply](gap-after-reasoning-stops-reply.md): A stop string matched the blank line after the reasoning, and emptied the reply.
- [garbled-count-stops-local-chats](garbled-count-stops-local-chats.md): A damaged count of traffic stopped chats with a model that was wholly on the disk.
- [garbled-count-stops-offline-chats](garbled-count-stops-offline-chats.md): A garbled count of traffic stopped even `run --offline`.
- [gemma-gets-parameters-in-another-order](gemma-gets-parameters-in-another-order.md): Gemma 4 was shown a tool's parameters in another order than in Python.
- [gemma-is-not-told-of-parameters](gemma-is-not-told-of-parameters.md): Gemma 4 was not told of some of a tool's parameters.
- [gemma-speaks-outside-its-turn](gemma-speaks-outside-its-turn.md): Gemma 4's earlier words and calls stood outside any turn.
- [generate-writes-over-a-published-model](generate-writes-over-a-published-model.md): `generate` destroyed a real model's file.
- [going-back-forgets-a-hosts-traffic](going-back-forgets-a-hosts-traffic.md): After going back to an earlier version, a host forgot the month's traffic.
- [gone-snapshot-still-stops-eviction](gone-snapshot-still-stops-eviction.md): After a snapshot had gone, a cache still refused to evict.
- [greeting-gets-useless-advice](greeting-gets-useless-advice.md): A new conversation with a made-up greeting was told to start a new one.
- [guest-evicts-a-copied-import](guest-evicts-a-copied-import.md): Another user's chat evicted the copies of `import --copy`, if the file had once been imported in place.
- [guest-evicts-a-model-pulled-after-going-back](guest-evicts-a-model-pulled-after-going-back.md): Another user's chat evicted a model that the owner had pulled with an earlier version.
- [guest-evicts-a-pulled-version](guest-evicts-a-pulled-version.md): Another user's chat with a new version evicted slices of the version that the owner had pulled in full.
- [guest-evicts-a-replaced-version](guest-evicts-a-replaced-version.md): Another user's chat evicted what the owner had of a replaced version.
- [guest-evicts-a-turn-had-after-going-back](guest-evicts-a-turn-had-after-going-back.md): Another user's chat evicted a model that the owner had only chatted with under an earlier version.
- [guest-evicts-the-owners-turn-after-upgrade](guest-evicts-the-owners-turn-after-upgrade.md): After an upgrade, another user's chat evicted what the owner's chats had fetched.
- [guest-evicts-through-the-page](guest-evicts-through-the-page.md): Another user who chatted on the chat page counted as the owner, and evicted the owner's model.
- [guest-is-shut-out-by-an-old-version](guest-is-shut-out-by-an-old-version.md): After a new header, another user's chats with a model failed for lack of room.
- [guests-words-were-saved](guests-words-were-saved.md): `--saved-contexts` wrote other users' words into the owner's folder.
- [halted-handshake-holds-a-full-queue](halted-handshake-holds-a-full-queue.md): A stranger's QUIC handshake could hold 0.6 MB, and not the 0.4 MB that SECURITY.md gave.
- [harmony-recipient-reaches-content](harmony-recipient-reaches-content.md): The recipient in a gpt-oss header reached the content.
- [hash-stated-to-head-is-ignored](hash-stated-to-head-is-ignored.md): `publish` signed a mirror's damaged copy, although the mirror had stated the right hash.
- [healthz-advises-stolen-tracker](healthz-advises-stolen-tracker.md): After `--stolen-folder`, `/healthz` advised adding the tracker's stolen key again.
- [heir-restart-skips-hand-over](heir-restart-skips-hand-over.md): `leave` stopped handing on if the donors that were taking its slices were restarted cleanly, or paused.
- [history-loses-a-message-and-its-indentation](history-loses-a-message-and-its-indentation.md): `history` lost the message after a torn line, and every message's leading spaces.
- [history-outlasts-going-private](history-outlasts-going-private.md): An open conversation went on saving its history after the machine had become private.
- [holders-throttled-udp-fails-a-chat](holders-throttled-udp-fails-a-chat.md): The last try through a relay failed if it was the holder's UDP that was throttled.
- [honest-donors-waits-only-grow](honest-donors-waits-only-grow.md): An honest donor's wait after a failed audit only ever grew.
- [host-forgets-an-advertised-address](host-forgets-an-advertised-address.md): `host` replaced a seed's advertised address that was beside another tracker's.
- [host-sends-twice-its-max-upload](host-sends-twice-its-max-upload.md): `host` sent over twice its `--max-upload`.
- [hostile-tracker-fills-memory](hostile-tracker-fills-memory.md): A hostile tracker could fill a peer's memory with orders that were declined, or by listing a model many times.
- [https-publish-falls-to-http](https-publish-falls-to-http.md): `publish` followed a redirect from HTTPS to HTTP, and sent the hub's token over it.
- [hub-name-forms](hub-name-forms.md): `publish hf:OWNER/REPO:Q6_K` did not find a file whose name went on after the quantisation.
- [hub-page-publishes-another-file](hub-page-publishes-another-file.md): The address of some of a hub's pages published another file than the one named.
- [hung-disk-silences-a-donor](hung-disk-silences-a-donor.md): A donor whose disk took no writes fell silent at the next publish, and served nobody.
- [hung-disk-stops-the-tracker](hung-disk-stops-the-tracker.md): A tracker whose disk hung lost every donor at the next publish.
- [hung-drive-freezes-the-seed](hung-drive-freezes-the-seed.md): With one model on a drive that hung, the seed passed on no change of the catalogue.
- [hung-drive-hangs-import](hung-drive-hangs-import.md): `import` waited for ever on a drive that did not answer.
- [hung-drive-stops-other-chats](hung-drive-stops-other-chats.md): A network drive that stopped answering hung chats with other models.
- [hung-file-stops-the-seed](hung-file-stops-the-seed.md): One model's file on a drive that hung stopped the seed from serving every other model.
- [hung-import-hangs-the-chat](hung-import-hangs-the-chat.md): A chat hung when an imported file's drive stopped answering.
- [hung-import-keeps-a-donor-from-starting](hung-import-keeps-a-donor-from-starting.md): A donor did not finish starting while an imported file's drive did not answer.
- [hung-new-file-stops-every-publish](hung-new-file-stops-every-publish.md): While one new model's drive did not answer, the seed announced no other model.
- [hung-sync-keeps-offering-room](hung-sync-keeps-offering-room.md): A donor whose syncs hung went on offering room, and held up `leave`.
- [hyphen-before-space-class-makes-a-range](hyphen-before-space-class-makes-a-range.md): A hyphen before `\s` in a pattern's class made a range.
- [idle-leader-keeps-retired-room](idle-leader-keeps-retired-room.md): Behind a first tracker that ordered nothing, or named a wrong catalogue, a replaced version's room was never used.
- [ignored-request-fields](ignored-request-fields.md): Some fields of a request were accepted and then ignored.
- [imatrix-quantisation-is-passed-over](imatrix-quantisation-is-passed-over.md): `hf:OWNER/REPO` chose the F16 file if the Q4_K_M's name ended in `-imatrix`.
- [import-beside-copy-reports-less](import-beside-copy-reports-less.md): Beside `import --copy` or `rm`, an import reported less than the whole model.
- [import-is-an-anchor-beside-an-old-donor](import-is-an-anchor-beside-an-old-donor.md): Beside a donor of 82c33128, an imported file was still an anchor.
- [import-never-counts-after-a-full-disk](import-never-counts-after-a-full-disk.md): A donor that started on a full disk never counted its imported file.
- [import-refuses-unfinished-download](import-refuses-unfinished-download.md): `import` refused an unfinished download, and the name that `export` had been given for a split model.
- [import-takes-an-earlier-export](import-takes-an-earlier-export.md): `export` of a model in parts left an earlier file under the name that it was given.
- [imported-file-is-an-anchor](imported-file-is-an-anchor.md): Donors deleted their copies on the word of a file that another program may delete.
- [imported-header-evicted](imported-header-evicted.md): A model that was imported from a file with another header stopped working offline once the cache filled.
- [importer-cannot-leave-without-a-tracker](importer-cannot-leave-without-a-tracker.md): With no tracker, an importer's `leave` failed beside a running seed.
- [imports-keep-a-donor-from-leaving](imports-keep-a-donor-from-leaving.md): With the seed away, a donor could not leave while the other holders had only imported the model.
- [init-keeps-restored-tracker-key](init-keeps-restored-tracker-key.md): `init` kept a tracker's earlier key if the seed's key was missing.
- [inline-argument-swallows-next](inline-argument-swallows-next.md): An indented Qwen3.5 argument that closed on its own line swallowed the next.
- [inline-reasoning-changes-version](inline-reasoning-changes-version.md): A client that sent reasoning back within the content was moved to other weights.
- [install-overwrites-another-build](install-overwrites-another-build.md): Installing llama.cpp overwrote the user's own build.
- [installed-unit-too-tight-and-too-loose](installed-unit-too-tight-and-too-loose.md): The unit of `service install` could lose its network before the hand-over, and confined root wrongly.
- [interim-catalogue-ends-a-discard](interim-catalogue-ends-a-discard.md): A ban while the seed was down silently ended a `discard`.
- [interim-catalogue-undoes-a-withdrawal](interim-catalogue-undoes-a-withdrawal.md): While the seed was down, a ban was sent out with a version that had been withdrawn.
- [interim-keeps-dismissed-model](interim-keeps-dismissed-model.md): While the seed was stopped, `catch-up --keep mine` signed the model that it had just dismissed.
- [interrupted-force-deletes-listed-last-copies](interrupted-force-deletes-listed-last-copies.md): Ctrl-C during `config disk --force` deleted a listed model's last copies before its spare ones.
- [invite-announces-unserved-model](invite-announces-unserved-model.md): While the seed was down, `invite` or `ban` announced a waiting `publish`, and new chats failed.
- [jam-closes-the-only-way-to-a-holder](jam-closes-the-only-way-to-a-holder.md): With no tracker, closing a jammed connection cut the only way to a holder behind NAT.
- [join-accepts-saved-revoked-invite](join-accepts-saved-revoked-invite.md): `join` said "Joined" with a saved invite that had been revoked.
- [join-drops-new-link-silently](join-drops-new-link-silently.md): `join` threw a moved swarm's new link away if the host was off.
- [join-fails-beside-shut-out-donor](join-fails-beside-shut-out-donor.md): `join` with a fresh invite saved nothing beside a donor whose invite was revoked.
- [join-flag-changes-the-wrong-swarm](join-flag-changes-the-wrong-swarm.md): `withdraw --join ID` succeeded, but took the model out of another swarm.
- [join-from-an-earlier-builds-catalogue-undoes-a-publish](join-from-an-earlier-builds-catalogue-undoes-a-publish.md): After an upgrade, `catch-up` undid a `publish`, or revived a withdrawn version.
- [join-leaves-a-secret-invite-readable](join-leaves-a-secret-invite-readable.md): `kestrel join` copied a named invite into a running node's settings file, which others could read.
- [join-misses-running-settings-file](join-misses-running-settings-file.md): `kestrel join` left a revoked invite in the file of a donor that ran with `--config`.
- [join-setting-outranks-join](join-setting-outranks-join.md): A `join` in the settings file outranked a later `kestrel join`, which still said that it had joined.
- [joined-move-does-not-quite-end-a-stolen-key](joined-move-does-not-quite-end-a-stolen-key.md): After a move from before a theft, nothing said that the stolen key still worked on nodes of 82c33128.
- [json-after-a-call-is-made](json-after-a-call-is-made.md): Plain JSON after a closed call is made as a second call.
- [json-prints-nothing](json-prints-nothing.md): `--json` printed nothing for `config NAME VALUE`, `invite --revoke` and two forms of `enrol`.
- [junk-uses-a-hosts-monthly-cap](junk-uses-a-hosts-monthly-cap.md): Junk sent to a tracker used up its host's monthly cap.
- [keep-mine-after-two-moves-revives-key](keep-mine-after-two-moves-revives-key.md): `catch-up --keep mine` revived a retired key if the folder's epoch had passed the swarm's.
- [keep-mine-revives-retired-key](keep-mine-revives-retired-key.md): `catch-up --keep mine` appointed a retired or stolen signing key again.
- [keep-swarm-keeps-an-abandoned-move](keep-swarm-keeps-an-abandoned-move.md): `catch-up --keep swarm` kept an abandoned move.
- [kill-forgets-that-deleting-frees-nothing](kill-forgets-that-deleting-frees-nothing.md): After a kill, a cache deleted another 256 MB under a snapshot that cannot be seen.
- [killed-command-leaves-keys](killed-command-leaves-keys.md): A killed command could leave the operator without an invite, and left a retired key or temporary files behind.
- [killed-command-loses-the-catalogue-at-the-fork](killed-command-loses-the-catalogue-at-the-fork.md): A killed command could lose the catalogue at a fork.
- [killed-export-destroys-first-part](killed-export-destroys-first-part.md): A killed export of a split model could lose the first part for good.
- [killed-export-finished-blindly](killed-export-finished-blindly.md): Finishing a killed export could mix two versions, or overwrite a newer file.
- [killed-export-forgets-import](killed-export-forgets-import.md): An export over an imported file, killed after the rename, left the model unusable offline.
- [killed-export-leaves-its-file](killed-export-leaves-its-file.md): A killed `export` left a temporary file as large as the model.
- [killed-export-mixes-parts](killed-export-mixes-parts.md): A killed export of a split model left parts of two versions that ran as one model.
- [killed-export-through-a-service-leaves-its-file](killed-export-through-a-service-leaves-its-file.md): A killed export beside a confined service left its temporary file for good.
- [killed-move-is-refused-after-old-privacy](killed-move-is-refused-after-old-privacy.md): A killed move could not go on, on a machine that had once been private.
- [killed-stolen-folder-is-not-finished](killed-stolen-folder-is-not-finished.md): After a killed `rotate-key --stolen-folder`, the invites could not be made again under their names.
- [kimi-vl-reasoning-reaches-content](kimi-vl-reasoning-reaches-content.md): Kimi-VL's reasoning came as content.
- [known-banned-address-is-served-on-its-lan](known-banned-address-is-served-on-its-lan.md): A member whose address was banned still got the model from a donor on its LAN.
- [known-private-prefetch-confirms-a-guess](known-private-prefetch-confirms-a-guess.md): An idle private machine confirmed a guess at its prompt, by what it did not prefetch.
- [known-proxy-only-name-leads-home](known-proxy-only-name-leads-home.md): A name that only the proxy could resolve led a volunteer's proxy into the home.
- [lane-reset-is-not-counted](lane-reset-is-not-counted.md): A path that kept resetting lanes could go on being given them.
- [large-enrolled-donor-pins-spare-copies](large-enrolled-donor-pins-spare-copies.md): Beside one very large enrolled donor, some spare copies never made way for a repair.
- [large-integer-shown-as-a-string](large-integer-shown-as-a-string.md): An earlier call's integer above 2^63 was shown to DeepSeek V4 and Kimi K3 as a string.
- [large-request-fails-anothers-template](large-request-fails-anothers-template.md): One oversized request made another client's chat template fail.
- [large-schemas-fail-anothers-template-again](large-schemas-fail-anothers-template-again.md): Several huge schemas at once made another client's chat template fail.
- [last-donated-copies-go-before-spare-ones](last-donated-copies-go-before-spare-ones.md): A donor deleted a retired version's last donated copies, while others kept spare ones.
- [late-donor-shows-as-no-room](late-donor-shows-as-no-room.md): While a slow donor was late with its orders, `status` gave the cause as `no room`.
- [late-drive-ends-older-privacy](late-drive-ends-older-privacy.md): A first start without the drive still ended the privacy of an earlier version's folder.
- [late-drive-ends-privacy](late-drive-ends-privacy.md): One command while the drive of the slices was away ended privacy for good.
- [late-drive-forgets-a-retired-version](late-drive-forgets-a-retired-version.md): A donor that started once without its drive deleted its manifest of a replaced version.
- [late-drive-loses-other-swarms-copies](late-drive-loses-other-swarms-copies.md): A donor whose drive was not mounted at its first start in a second swarm later deleted the first swarm's last copies.
- [late-drive-of-another-donor-is-emptied](late-drive-of-another-donor-is-emptied.md): A donor deleted another donor's slices, if their drive was mounted after its start.
- [late-mount-hides-last-copies](late-mount-hides-last-copies.md): A donor without its drive took copies into the bare mount point, and the drive then hid the last ones.
- [late-orphan-gets-no-week](late-orphan-gets-no-week.md): A donor that had run for a week deleted at once any slice that turned up with no manifest.
- [later-calls-argument-hides-a-call](later-calls-argument-hides-a-call.md): A real call came as content if a later call's argument had a fence.
- [later-system-message-erases-first](later-system-message-erases-first.md): A later system message erased the opening one.
- [leaders-excuses-stop-rescue](leaders-excuses-stop-rescue.md): A first tracker that named false holders stopped another tracker's repairs.
- [leave-after-theft-deletes-withdrawn-model](leave-after-theft-deletes-withdrawn-model.md): After `rotate-key --stolen`, `leave` deleted the last copies of a model that the operator had withdrawn.
- [leave-blames-the-swarm-for-a-read-only-disk](leave-blames-the-swarm-for-a-read-only-disk.md): On a read-only disk, `leave` said that no other copy was proved, and advised `--force`.
- [leave-deletes-other-files](leave-deletes-other-files.md): `leave` deleted files that were not the donor's.
- [leave-deletes-replaced-last-copies](leave-deletes-replaced-last-copies.md): `leave` deleted the only copies of a version that the operator had just replaced.
- [leave-deletes-withdrawn-last-copies](leave-deletes-withdrawn-last-copies.md): `leave` deleted the only copies of a withdrawn model.
- [leave-fails-on-one-refusal](leave-fails-on-one-refusal.md): One 503 from a web server failed an importer's `leave`.
- [leave-forgets-an-unplugged-import](leave-forgets-an-unplugged-import.md): `leave` succeeded while the swarm's only copy was an import on an unplugged drive.
- [leave-forsakes-heir-on-slow-link](leave-forsakes-heir-on-slow-link.md): `leave` deleted its copies while a donor on a slow link was still fetching them.
- [leave-forsakes-heir-that-fetches-elsewhere](leave-forsakes-heir-that-fetches-elsewhere.md): `leave` went after 90 s while a slow heir was fetching its slices from the other holders.
- [leave-hands-on-no-imported-copy](leave-hands-on-no-imported-copy.md): `leave` took the swarm's only copy with it, if that was an imported file.
- [leave-hangs-when-its-drive-goes](leave-hangs-when-its-drive-goes.md): `leave` did not end if its drive went while another donor was still fetching.
- [leave-ignores-newer-format](leave-ignores-newer-format.md): `leave` deleted a donor's folder of a newer format.
- [leave-keeps-what-another-donor-has](leave-keeps-what-another-donor-has.md): `leave` kept slices of a withdrawn model, and failed, although another donor had them.
- [leave-lifts-the-donors-caps](leave-lifts-the-donors-caps.md): `leave` handed over with none of the caps that the donor had.
- [leave-never-waits-for-a-slow-guessed-holder](leave-never-waits-for-a-slow-guessed-holder.md): `leave` never waited for a slow holder that the tracker could only guess at.
- [leave-skips-hand-over-on-eio](leave-skips-hand-over-on-eio.md): One failed listing of the slices made `leave` delete the last copies with no hand-over.
- [leave-takes-a-new-seed-for-a-donor](leave-takes-a-new-seed-for-a-donor.md): `leave` took an invite's unknown seed for a donor that had everything.
- [leave-takes-a-retired-import](leave-takes-a-retired-import.md): An importer left with thanks, after another donor had deleted a withdrawn model on its proof.
- [leave-takes-one-slice-for-an-import](leave-takes-one-slice-for-an-import.md): `leave` took away an imported last copy because the seed proved another slice of that model.
- [leave-takes-one-web-slice-for-an-import](leave-takes-one-web-slice-for-an-import.md): `leave` took one slice from a web server as proof of a whole import.
- [leave-trusts-a-dead-seed](leave-trusts-a-dead-seed.md): `leave` took away the only imported copy, because the tracker still named a dead seed.
- [leave-trusts-a-dead-web-address](leave-trusts-a-dead-web-address.md): `leave` took away the only imported copy of a model that its web server had taken down.
- [leave-trusts-another-swarms-witness](leave-trusts-another-swarms-witness.md): Where two swarms listed the same file, a witness in one let a donor delete the other's last copies.
- [leave-waits-for-a-hung-heir](leave-waits-for-a-hung-heir.md): `leave` could wait for ever for a donor that never finished reading its disk.
- [leave-waits-for-a-second-release](leave-waits-for-a-second-release.md): Every `leave` waited 8 s at its end for nothing.
- [leave-waits-for-a-suspect](leave-waits-for-a-suspect.md): `leave` waited for ever while a new donor that had failed its audit was online.
- [leave-waits-for-an-heir-that-cannot-write](leave-waits-for-an-heir-that-cannot-write.md): `leave` waited for ever for an heir whose disk had hung.
- [leave-without-its-drive](leave-without-its-drive.md): `leave` reported success while the drive with the donor's slices was not mounted.
- [leaving-donor-released-early](leaving-donor-released-early.md): A leaving donor could be released while its slices still waited for a free donor, or never be released.
- [leftover-key-stops-new-share](leftover-key-stops-new-share.md): A key that a failed `--stolen-folder` had left stopped `share` from making a new swarm.
- [limited-importer-cannot-leave](limited-importer-cannot-leave.md): An importer with a low `max-download` could not leave.
- [limited-redirect-is-never-followed](limited-redirect-is-never-followed.md): A web server that allowed no burst, and redirected to itself, never delivered a byte.
- [link-gives-another-models-reply](link-gives-another-models-reply.md): `run LINK MODEL PROMPT` gave the first model's reply if this machine had not heard of MODEL.
- [link-gives-another-models-reply-to-piped-text](link-gives-another-models-reply-to-piped-text.md): `run LINK MODEL < FILE` gave another model's reply if MODEL had been withdrawn.
- [link-refuses-a-prompt-without-spaces](link-refuses-a-prompt-without-spaces.md): `run LINK PROMPT < FILE` refused a prompt in a language without spaces.
- [link-refuses-local-model](link-refuses-local-model.md): `run LINK` refused to run a model that was on the disk, if the link could not be saved.
- [link-takes-a-withdrawn-name-for-a-prompt](link-takes-a-withdrawn-name-for-a-prompt.md): `run LINK MODEL` took the name of a withdrawn model for a prompt, on a machine that had never used it.
- [list-argument-becomes-string](list-argument-becomes-string.md): A list for a parameter that may be a list or a string arrived as a string.
- [listed-name-of-whole-model-fails](listed-name-of-whole-model-fails.md): A pulled model's name stood for a withdrawn version that had been removed.
- [little-room-fails-on-evicted-files](little-room-fails-on-evicted-files.md): On a nearly full disk, or after `cache` was lowered, chats failed with "cannot read slice".
- [llama-drops-an-opening-call](llama-drops-an-opening-call.md): Llama was not shown a call that opened a trimmed history.
- [llama-list-is-lost-before-a-sentence](llama-list-is-lost-before-a-sentence.md): Llama's list of calls came as text if a sentence followed it, or a limit cut it short.
- [llama-list-leaves-brackets](llama-list-leaves-brackets.md): Llama's JSON list of calls left its brackets in the content.
- [llama-list-of-calls-is-text](llama-list-of-calls-is-text.md): Llama's JSON list of calls was passed on as text.
- [llamas-call-after-unclosed-reasoning-is-lost](llamas-call-after-unclosed-reasoning-is-lost.md): A call that ended Llama's open reasoning was not made.
- [llamas-family-shows-think-and-call-tags](llamas-family-shows-think-and-call-tags.md): Under Llama's headers, reasoning and the tags of calls came as content.
- [long-call-changes-version](long-call-changes-version.md): A reply that was only a tool call was not recognised once its question was rewritten.
- [long-catalogue-delays-a-ban](long-catalogue-delays-a-ban.md): A ban took more than seconds to reach everybody if the catalogue was long and the tracker's uplink was small for the swarm.
- [long-catalogue-runs-old-version](long-catalogue-runs-old-version.md): On a slow link a long catalogue never arrived, and every new chat was answered by the replaced version.
- [long-headers-fill-an-endpoints-memory](long-headers-fill-an-endpoints-memory.md): Anybody who reached the HTTP endpoint could fill its memory with headers, without the API key.
- [long-history-ends-other-chats](long-history-ends-other-chats.md): One long conversation ended everybody else's chats with that model.
- [long-message-ends-history](long-message-ends-history.md): After one very long message, no later one was recalled in the terminal.
- [long-prompt-holds-the-engine](long-prompt-holds-the-engine.md): A prompt that was far too long held the engine for minutes before it was refused.
- [long-redirect-spends-monthly-cap](long-redirect-spends-monthly-cap.md): A stranger without the link could use up the monthly cap of a `share` by asking for a long path.
- [long-retry-after-fails-pull](long-retry-after-fails-pull.md): A web server that answered once in five seconds, and said so, failed a pull.
- [long-word-ends-other-chats](long-word-ends-other-chats.md): One long run of letters crashed llama.cpp, and ended everybody's chats with that model.
- [loop-filter-is-judged-too-early](loop-filter-is-judged-too-early.md): A loop's filter did not see what the loop had set, so the prompt was not Python's.
- [loose-clue-outvotes-call-id](loose-clue-outvotes-call-id.md): A call with other arguments outvoted the very call, after a made-up greeting.
- [loose-fence-runs-a-shown-call](loose-fence-runs-a-shown-call.md): A call that was shown in code was made if a fence shared its line with other text.
- [loose-mark-fails-a-meant-call](loose-mark-fails-a-meant-call.md): A meant call failed after a mention of three backticks, or after 'release notes'.
- [lost-announcement-bills-lan-traffic](lost-announcement-bills-lan-traffic.md): One lost packet made a pull over the LAN use up `monthly-cap`.
- [lost-retired-manifest-stops-leave](lost-retired-manifest-stops-leave.md): A donor that had lost both copies of a retired version's manifest kept those slices when it left.
- [lower-case-reasoning-is-content](lower-case-reasoning-is-content.md): Reasoning that was not expected can be confused with an answer that begins by naming its tags.
- [lowered-cache-deadlocks-two-chats](lowered-cache-deadlocks-two-chats.md): Lowering the cache under two chats stalled both for 20 s, and failed one.
- [lowered-cap-deletes-last-before-spare](lowered-cap-deletes-last-before-spare.md): A slightly lower `disk` deleted a withdrawn model's last copies before its spare ones.
- [lowered-disk-breaks-a-mirror-that-fits](lowered-disk-breaks-a-mirror-that-fits.md): Lowering a mirror's `disk` deleted part of the mirrored model, although all of it fitted.
- [lowered-disk-crawls-beside-a-lost-file](lowered-disk-crawls-beside-a-lost-file.md): A lowered `disk` was not met within its minute if the seed had lost another model's file.
- [lowered-disk-deletes-listed-before-withdrawn](lowered-disk-deletes-listed-before-withdrawn.md): After the seed had been away, a lowered `disk` deleted the current model and kept the withdrawn one.
- [lowered-disk-empties-the-present-swarm](lowered-disk-empties-the-present-swarm.md): Beside an earlier swarm's slices, a lowered `disk` deleted all of the present swarm's, and was never met.
- [lowered-disk-keeps-doubles-of-an-import](lowered-disk-keeps-doubles-of-an-import.md): A lowered `disk` deleted third copies, and kept files that the donor's own import doubled.
- [lowered-disk-waits-for-a-tracker](lowered-disk-waits-for-a-tracker.md): While the tracker was down, a lowered `disk` freed nothing.
- [lowered-disks-delete-the-same-slices](lowered-disks-delete-the-same-slices.md): Donors that shrank at the same time deleted the same slices.
- [lowered-saved-contexts-keeps-words](lowered-saved-contexts-keeps-words.md): A lowered `--saved-contexts` left all the old conversations on the disk.
- [lying-tracker-displaces-withdrawn-model](lying-tracker-displaces-withdrawn-model.md): A lying tracker that donors followed could have a withdrawn or replaced model deleted within its week.
- [lying-tracker-evicts-last-copies](lying-tracker-evicts-last-copies.md): Where nobody was trusted, a lying tracker with donors of its own had a listed model's last copies evicted.
- [lying-tracker-fails-pulls](lying-tracker-fails-pulls.md): One tracker that named false holders failed `pull` and `export` for good.
- [lying-tracker-sheds-last-copies](lying-tracker-sheds-last-copies.md): One lying tracker had `leave` delete last copies, though every donor was honest.
- [lying-tracker-stops-first-copies](lying-tracker-stops-first-copies.md): A lying tracker that nobody followed kept a model from getting its first copy.
- [lying-tracker-wastes-room](lying-tracker-wastes-room.md): Where nobody is enrolled, a lying tracker can fill the disks with needless copies.
- [lying-web-server-outlasts-patience](lying-web-server-outlasts-patience.md): A web server that had sent a wrong slice kept the extra patience that it had been given.
- [maintenance-page-is-asked-again](maintenance-page-is-asked-again.md): After a site's maintenance, a node asked the page about it again and waited twice.
- [many-changes-in-a-restored-folder-lift-a-ban](many-changes-in-a-restored-folder-lift-a-ban.md): Many changes in a restored folder silently lifted a ban, and brought back a replaced model.
- [many-changes-split-off-an-earlier-build](many-changes-split-off-an-earlier-build.md): Many unconfirmed changes split off a node of an earlier build.
- [many-networks-fill-memory](many-networks-fill-memory.md): Many networks together could run a node out of memory.
- [many-unconfirmed-changes-split-the-swarm](many-unconfirmed-changes-split-the-swarm.md): Many changes that no tracker confirmed split a swarm that was never restored.
- [mapped-ban-bans-nobody](mapped-ban-bans-nobody.md): A ban written as an IPv4-mapped prefix shut nobody out.
- [mark-on-bare-mount-point-ends-privacy](mark-on-bare-mount-point-ends-privacy.md): Privacy that had begun without the drive of the slices ended at the next start without it.
- [marked-quotation-still-makes-the-call](marked-quotation-still-makes-the-call.md): Five more kinds of quotation still made their call.
- [mention-of-tag-fails-reply](mention-of-tag-fails-reply.md): A reply that only mentioned a tag could fail.
- [message-forges-control-tokens](message-forges-control-tokens.md): A user's text or a tool's result could forge a system message.
- [message-is-left-out-after-reasoning](message-is-left-out-after-reasoning.md): A message was left out of the conversation if its reply ended while the model was reasoning.
- [message-name-is-dropped](message-name-is-dropped.md): The `name` of a system message or of an assistant's never reaches the model.
- [min-length-frees-required-call](min-length-frees-required-call.md): After a string with a `minLength`, the grammar of a required call enforced nothing.
- [mirror-at-home-is-never-asked](mirror-at-home-is-never-asked.md): A volunteer's hub mirror on their own network was never used.
- [mirror-keeps-room-for-slices-with-no-source](mirror-keeps-room-for-slices-with-no-source.md): A nearly empty mirror took no repair while its own model had no source.
- [mirror-loses-its-room-to-another-model](mirror-loses-its-room-to-another-model.md): A new mirror lost its model's room to another model.
- [mirrors-pin-spare-copies](mirrors-pin-spare-copies.md): Beside a mirror or an imported file, some spare copies never made way.
- [mismatched-parts-are-published](mismatched-parts-are-published.md): `publish` signed parts of a split model that did not belong together.
- [misplaced-field-is-dropped](misplaced-field-is-dropped.md): A question, a result or a tool's parameters in a neighbouring field was dropped.
- [missed-relisting-shortens-the-week](missed-relisting-shortens-the-week.md): A donor that was off while a model was published and withdrawn again could delete it at once.
- [missing-file-holds-back-other-models](missing-file-holds-back-other-models.md): One model's missing file held back the replacements of the others.
- [most-effort-is-taken-for-less](most-effort-is-taken-for-less.md): Asking for the most reasoning gave GLM 5.2 and Kimi K3 less than asking for nothing.
- [move-by-name-leaves-volunteers-at-the-old-server](move-by-name-leaves-volunteers-at-the-old-server.md): If a server was moved by its host name alone and the old one stayed up, a new model could get no copies.
- [move-by-the-guide-changes-the-port](move-by-the-guide-changes-the-port.md): A move by the guide stranded a swarm that was not on port 4100.
- [move-forgets-who-was-revoked](move-forgets-who-was-revoked.md): Moving the server deleted the record of who was revoked.
- [move-from-an-old-backup-is-never-noticed](move-from-an-old-backup-is-never-noticed.md): A server that had moved with an old backup never heard that it was behind.
- [move-from-an-old-backup-revives-a-stolen-key](move-from-an-old-backup-revives-a-stolen-key.md): A move from an old backup revived a stolen key.
- [move-takes-another-models-weights](move-takes-another-models-weights.md): `export --move` of one model emptied the cache of another that shared its weights.
- [move-writes-where-it-cannot-see](move-writes-where-it-cannot-see.md): A move could truncate a file that it had failed to look at, or write to the command's own output.
- [moved-donor-counts-but-is-no-witness](moved-donor-counts-but-is-no-witness.md): A donor whose folders had been brought onto one disk took its drive to be away.
- [moved-donors-never-make-room](moved-donors-never-make-room.md): Donors that had been in another swarm with the same file refused every eviction.
- [moved-folder-announces-a-version-whose-file-is-away](moved-folder-announces-a-version-whose-file-is-away.md): After a `chown` of the server's folder, a replacement went out without its file.
- [moved-folder-never-retires-a-key](moved-folder-never-retires-a-key.md): In an operator's folder that was upgraded or moved, a key that was replaced before any tracker had caught up could still stop all signing.
- [moved-private-weights-are-offered](moved-private-weights-are-offered.md): An unfinished `export --move` ended privacy.
- [moved-seed-serves-a-revoked-invite](moved-seed-serves-a-revoked-invite.md): A moved server's seed served a revoked invite.
- [moved-server-keeps-old-seed-address](moved-server-keeps-old-seed-address.md): After the server's tracker was given a new address, invites still had the seed's old one.
- [moved-session-loses-its-trial](moved-session-loses-its-trial.md): A donor whose session moved during its trial waited ten minutes to count.
- [moved-tracker-leaves-volunteers-at-the-old-server](moved-tracker-leaves-volunteers-at-the-old-server.md): Volunteers stayed with the old server after its tracker had moved, and got replaced models as confirmed.
- [moved-tracker-takes-seeds-address](moved-tracker-takes-seeds-address.md): Moving only the tracker signed in a false address for the seed.
- [named-version-leaves-no-record](named-version-leaves-no-record.md): A conversation changed version once its client stopped naming one.
- [narrow-path-stalls-tcp](narrow-path-stalls-tcp.md): With UDP blocked, a path with a small MTU failed every chat.
- [narrowed-path-stalls-a-connection](narrowed-path-stalls-a-connection.md): A path whose MTU shrank under a connection held a chat up for 41 s.
- [nearly-full-disks-never-repair](nearly-full-disks-never-repair.md): Where nobody was enrolled and the disks were nearly full, a dead donor's slices sometimes stayed at two copies.
- [needier-slices-block-room-they-cannot-use](needier-slices-block-room-they-cannot-use.md): Slices that found no room stopped the repair of others, on a donor that held all of them already.
- [nested-fields-ignored](nested-fields-ignored.md): The descriptions of a schema and of a namespace never reached the model.
- [nested-union-freezes-the-model](nested-union-freezes-the-model.md): A short reply under an ordinary recursive schema froze the model for everybody.
- [new-conversation-gets-old-version](new-conversation-gets-old-version.md): A new conversation with a made-up example was answered by a replaced version.
- [new-link-ignored-by-running-node](new-link-ignored-by-running-node.md): `run NEW-LINK` said "Joined" and then failed, on a machine whose node was running.
- [new-models-copies-starve-repair](new-models-copies-starve-repair.md): A new model that came from a slow chatter stopped the repair of every other.
- [new-server-keeps-old-seed-address](new-server-keeps-old-seed-address.md): After a move to a server with another tracker's key, invites still had the old server's address for the seed.
- [new-swarm-keeps-stolen-keys](new-swarm-keeps-stolen-keys.md): The new swarm that an operator started after the theft of the root key had the stolen tracker and seed keys.
- [new-swarm-keeps-stolen-tracker-key](new-swarm-keeps-stolen-tracker-key.md): A new swarm kept the tracker's stolen key if the thief had removed the operator's seed.
- [newcomer-starves-behind-honest-crowd](newcomer-starves-behind-honest-crowd.md): A newcomer's chat failed behind a dozen honest chats at its only holder.
- [ninth-publish-releases-unserved-model](ninth-publish-releases-unserved-model.md): After nine publishes of one name with the seed down, `ban` announced a version that nobody could serve.
- [no-lan-chatter-gives-no-manifest](no-lan-chatter-gives-no-manifest.md): With no tracker, a chatter that had `no-lan` gave no manifest to a machine that named it.
- [notice-calls-genuine-version-withdrawn](notice-calls-genuine-version-withdrawn.md): A machine that had only the notice of a theft called the current version withdrawn, and `rm --withdrawn` deleted it.
- [nullable-is-ignored](nullable-is-ignored.md): `nullable: true` was ignored.
- [num-ctx-is-ignored](num-ctx-is-ignored.md): Ollama's `num_ctx` was silently ignored.
- [offline-chat-on-a-donor-shows-its-prompt](offline-chat-on-a-donor-shows-its-prompt.md): After an offline chat on a donor's machine, other members could confirm its prompt.
- [offline-chat-shows-in-what-is-evicted](offline-chat-shows-in-what-is-evicted.md): What a cache evicted showed which slices an offline or private chat had used.
- [offline-import-makes-a-machine-private](offline-import-makes-a-machine-private.md): An import after an offline chat made a machine private.
- [old-catalogue-conflicts-after-join](old-catalogue-conflicts-after-join.md): After `catch-up` had joined a backup from before an upgrade, a returning volunteer refused the swarm's catalogue.
- [old-host-fails-every-setting](old-host-fails-every-setting.md): While a `host` of an earlier version ran, every `config NAME VALUE` failed.
- [old-invite-captures-a-volunteer](old-invite-captures-a-volunteer.md): Joining with an old invite could tie a volunteer to an old server for good.
- [old-model-at-a-new-address-is-fetched-again](old-model-at-a-new-address-is-fetched-again.md): Giving a model from 55b2be3 a web address made a new version of it.
- [old-seed-stays-with-its-own-tracker](old-seed-stays-with-its-own-tracker.md): After a move, the old seed stayed with the old tracker, and a new model got no copies.
- [old-server-never-hears-of-the-move](old-server-never-hears-of-the-move.md): An old server that was down during a move never heard of it, and went on confirming replaced models.
- [old-servers-seed-hides-the-new-one](old-servers-seed-hides-the-new-one.md): After a move, the old server's seed kept a new model from getting any copies.
- [old-theft-revives-a-withdrawn-model](old-theft-revives-a-withdrawn-model.md): After a theft that 0c4d4d6 had declared, a withdrawn model could answer as the current one.
- [old-version-is-lost-within-its-week](old-version-is-lost-within-its-week.md): Seconds after a replacement, nobody could fetch the old version, and half of it was only in the seed's old file.
- [old-witnesses-hold-up-new-model](old-witnesses-hold-up-new-model.md): In a half-upgraded swarm with full disks, a new version stayed at two copies.
- [old-witnesses-stall-a-repair](old-witnesses-stall-a-repair.md): During an upgrade, with the seed dead, an upgraded donor's spare copies did not make way for a repair.
- [old-witnesses-stop-repair](old-witnesses-stop-repair.md): In a half-upgraded swarm with full disks, repair can wait until the rest of the donors are upgraded.
- [ollama-calls-have-no-index](ollama-calls-have-no-index.md): The calls in an answer of Ollama's API were not numbered.
- [ollama-generate-forgets-the-conversation](ollama-generate-forgets-the-conversation.md): A conversation through Ollama's `generate` silently lost its history.
- [ollama-pull-takes-another-version](ollama-pull-takes-another-version.md): Ollama's `pull` of `NAME@VERSION` fetched another version, and reported success.
- [ollama-union-type-is-misread](ollama-union-type-is-misread.md): A tool from Ollama's Python package was given a number where it wanted a string.
- [one-502-ends-a-publish](one-502-ends-a-publish.md): One 502 ended a `publish` that had already read the whole model.
- [one-bad-setting-lifts-offline-and-caps](one-bad-setting-lifts-offline-and-caps.md): One bad line in the settings lifted `offline` and the monthly cap for `publish`.
- [one-bad-web-byte-fails-other-chats](one-bad-web-byte-fails-other-chats.md): One wrong slice on a web server failed chats that did not need it.
- [one-call-is-reported-as-cut-short](one-call-is-reported-as-cut-short.md): With `parallel_tool_calls: false`, the model ran on unseen, and its finished call was reported as cut short.
- [one-call-keeps-later-text](one-call-keeps-later-text.md): With `parallel_tool_calls: false`, the model's second call was dropped, and the text after it was kept.
- [one-slow-web-answer-fails-chat](one-slow-web-answer-fails-chat.md): One crawling connection to a web server failed a chat.
- [one-trackers-denial-fails-newcomer](one-trackers-denial-fails-newcomer.md): A tracker that lied about a ban could fail a newcomer at once, although the seed would have served it.
- [one-wrong-read-deletes-a-sound-file](one-wrong-read-deletes-a-sound-file.md): One wrong reading deleted a slice's file, even if that file was sound.
- [open-argument-takes-in-the-next](open-argument-takes-in-the-next.md): A Qwen3.5 argument whose tag was not closed took in the next argument.
- [opening-greeting-is-refused](opening-greeting-is-refused.md): Mistral's models refused a conversation that opens with the assistant's greeting.
- [operator-shut-out-of-own-swarm](operator-shut-out-of-own-swarm.md): An operator who had joined their own swarm was shut out of it when that invite was revoked.
- [operators-mirror-is-signed-for-everyone](operators-mirror-is-signed-for-everyone.md): An operator's own hub mirror was signed as the model's address, although the hub had the model.
- [orders-with-no-source-hold-up-repair](orders-with-no-source-hold-up-repair.md): When the seed died while sending a new model, another model's repair took 72 s instead of 11.
- [other-arguments-change-version](other-arguments-change-version.md): An agent's conversation changed version once the new one had called the same tool.
- [other-chat-hides-a-starving-one](other-chat-hides-a-starving-one.md): One chat that was getting chunks hid the starvation of another on the same node.
- [other-site-borrows-the-password](other-site-borrows-the-password.md): Over plain HTTP to another machine, another site's GET with a remembered password was not refused.
- [other-swarm-continues-conversation](other-swarm-continues-conversation.md): Another swarm's model of the same name went on with a program's conversation.
- [other-user-evicts-by-pull](other-user-evicts-by-pull.md): Without a key, another user of the machine could evict the owner's weights by chatting with another model.
- [outage-skips-hand-over](outage-skips-hand-over.md): `leave` stopped handing on if the tracker or the other donors were off the network for 17 s.
- [overflow-gives-nonsense-with-status-200](overflow-gives-nonsense-with-status-200.md): When a model's logits were not numbers, one token was repeated as the answer.
- [overlapping-tags-forge-control-tokens](overlapping-tags-forge-control-tokens.md): A message's text became control tokens where a family's tags can overlap.
- [overloaded-tracker-counts-dead-donors](overloaded-tracker-counts-dead-donors.md): An overloaded tracker did not replace a dead donor's copies for three minutes.
- [overlong-zero-ends-other-chats](overlong-zero-ends-other-chats.md): Two tokens under a schema crashed llama.cpp, and ended everybody's chats with that model.
- [oversized-slice-stops-evictions-for-repair](oversized-slice-stops-evictions-for-repair.md): A new slice that fitted on only one donor stopped every eviction for a repair.
- [overwritten-import-evicts-other-model](overwritten-import-evicts-other-model.md): `pull` and `export` of a model whose imported file had been overwritten evicted every other model.
- [overwritten-import-excuses-small-cache](overwritten-import-excuses-small-cache.md): A mistyped `cache` deleted a pulled model, if that had once been imported from a file that was since overwritten.
- [overwritten-import-hides-every-other-model](overwritten-import-hides-every-other-model.md): One overwritten import shut a volunteer out as a source of all its models.
- [own-changes-under-a-stolen-key-cannot-be-kept](own-changes-under-a-stolen-key-cannot-be-kept.md): A revocation after a move from a backup of before a theft was undone.
- [own-chat-spends-monthly-cap](own-chat-spends-monthly-cap.md): A sharer's own chats counted twice against `monthly-cap`.
- [own-chatter-on-the-old-server-confirms-a-replaced-version](own-chatter-on-the-old-server-confirms-a-replaced-version.md): After a move, a chatter on the old server got a replaced version as confirmed.
- [own-hub-mirror-proves-a-lost-model](own-hub-mirror-proves-a-lost-model.md): With `HF_ENDPOINT` set, `leave` deleted the last copies of a model that the hub had taken down.
- [own-node-vouches-as-local-tracker](own-node-vouches-as-local-tracker.md): An operator could open a volunteer's own network by naming the volunteer as a tracker on loopback.
- [packaged-donor-returns-after-leave](packaged-donor-returns-after-leave.md): After `leave`, the packaged donor filled the disk again at the next boot.
- [packaged-export-vanishes](packaged-export-vanishes.md): Beside a packaged service, `export` wrote into the service's private folder.
- [packaged-unit-forgets-settings](packaged-unit-forgets-settings.md): Under the packaged unit, `pause`, `config` and `leave` were undone at the next start.
- [page-drops-a-failed-reply](page-drops-a-failed-reply.md): The page dropped a reply that failed while no tab followed it.
- [page-duplicated-tab-ends-a-waiting-reply](page-duplicated-tab-ends-a-waiting-reply.md): Duplicating a tab whose message was waiting made one tab end the other's reply.
- [page-erases-words-on-a-proxy-error](page-erases-words-on-a-proxy-error.md): Behind nginx, a restart of Kestrel made the page erase the saved words of an unfinished reply.
- [page-lacks-a-withdrawn-model](page-lacks-a-withdrawn-model.md): The chat page did not offer a withdrawn model that was on the disk.
- [page-leaves-out-a-turn-under-way](page-leaves-out-a-turn-under-way.md): The page left a turn that was still under way out of the history of the next message.
- [page-loses-indentation](page-loses-indentation.md): The chat page stripped the indentation of a message's first line.
- [page-reload-drops-a-waiting-message](page-reload-drops-a-waiting-message.md): A message that waited for an earlier reply was never asked if the page was reloaded.
- [page-says-too-little](page-says-too-little.md): The volunteer's page gave a limit of 9223 PB, said nothing when Remove freed nothing, and lost a draft.
- [page-table-drops-text](page-table-drops-text.md): The chat page left out part of a table's row.
- [pages-show-wrong-figures](pages-show-wrong-figures.md): The web pages showed some wrong figures and words.
- [parameter-named-mask-is-sorted-last](parameter-named-mask-is-sorted-last.md): Gemma 4 was shown a parameter named `mask` in another place than in Python.
- [parts-of-two-commits-are-signed](parts-of-two-commits-are-signed.md): `publish` signed a split model whose parts came from two commits.
- [passing-eio-deletes-copies](passing-eio-deletes-copies.md): Two seconds of read errors deleted intact copies.
- [password-of-a-script-is-refused](password-of-a-script-is-refused.md): A program that gave the key as a password was refused if it called itself Mozilla.
- [paste-after-ctrl-v-is-lost](paste-after-ctrl-v-is-lost.md): Text that was pasted after Ctrl-V, Insert or Esc was lost.
- [paste-after-fg-is-cut](paste-after-fg-is-cut.md): Text that was pasted during a reply, after Ctrl-Z and `fg`, was cut or split.
- [paste-during-reply-is-cut](paste-during-reply-is-cut.md): Text that was pasted during a reply was cut, or sent line by line.
- [pasted-docstring-is-not-sent](pasted-docstring-is-not-sent.md): A pasted Python module that began with a docstring was not sent, or lost its quotes.
- [pasted-message-is-taken-for-a-command](pasted-message-is-taken-for-a-command.md): A message that began with `/set`, `/show`, `/load` or `/save` could not be sent.
- [pattern-space-is-only-ascii](pattern-space-is-only-ascii.md): A pattern's `\s` had only the spaces of ASCII.
- [pattern-with-bracket-is-misread](pattern-with-bracket-is-misread.md): A pattern such as `^\[[^]]+\]$` forced replies that broke it, and failed valid calls.
- [pause-lets-a-stale-folder-sign](pause-lets-a-stale-folder-sign.md): A pause or Ctrl-C made a command sign from a folder that was behind.
- [pause-misses-starting-share](pause-misses-starting-share.md): `pause` missed a `share` that was starting, and a download from its page.
- [pause-misses-the-packaged-service](pause-misses-the-packaged-service.md): Beside the packaged service, `kestrel pause` said that nothing was sent, and the uploads went on.
- [pause-saved-in-the-wrong-file](pause-saved-in-the-wrong-file.md): `pause` and `config` saved to a file that `serve --config FILE` never reads.
- [pause-waits-for-a-forced-disk](pause-waits-for-a-forced-disk.md): `pause` stopped nothing until `config disk --force` had ended.
- [paused-donor-deletes-on-an-old-web-answer](paused-donor-deletes-on-an-old-web-answer.md): After a pause, a donor deleted last copies on the word of a web server that had gone.
- [paused-donor-hides-anothers-import](paused-donor-hides-anothers-import.md): A paused donor kept a running one from serving the file that both had imported.
- [paused-force-deletes-last-copies](paused-force-deletes-last-copies.md): `config disk --force` on a paused donor deleted last copies, and kept spare ones.
- [paused-node-answers-packets](paused-node-answers-packets.md): A paused node still answered UDP packets, and went on with the dials that it had begun.
- [paused-node-goes-on-dialling-a-web-server](paused-node-goes-on-dialling-a-web-server.md): A paused node went on dialling a model's web server.
- [paused-node-goes-on-with-a-handshake](paused-node-goes-on-with-a-handshake.md): A paused node went on with a half-done QUIC handshake.
- [paused-node-repeats-tcp-data](paused-node-repeats-tcp-data.md): A paused node went on repeating TCP data to a silent peer.
- [paused-seed-gets-unserved-model-announced](paused-seed-gets-unserved-model-announced.md): While the seed was paused, `invite` or `ban` announced a waiting `publish`, and new chats failed.
- [paused-share-moves-the-seed](paused-share-moves-the-seed.md): A `share` with a given address that started while paused listed its seed at another port.
- [paused-share-opens-ports-at-start](paused-share-opens-ports-at-start.md): A paused `share` that was started again opened its ports on the router, and only then closed them.
- [paused-share-renews-ports](paused-share-renews-ports.md): A paused `share` went on renewing its ports with the router.
- [piped-text-loses-indentation](piped-text-loses-indentation.md): The first line of piped or pasted text lost its indentation.
- [piped-utf16-is-garbled](piped-utf16-is-garbled.md): A piped file in UTF-16 reached the model as garbage.
- [piped-zero-byte-is-refused](piped-zero-byte-is-refused.md): `run` refused a piped log that had a zero byte.
- [plain-call-reaches-content](plain-call-reaches-content.md): Four plain forms of a call reached the client as content.
- [plausible-requests-refused](plausible-requests-refused.md): Some requests that real clients send were refused.
- [popular-old-slice-is-not-found](popular-old-slice-is-not-found.md): A tracker named only the same 16 of the donors that had a retired slice.
- [power-cut-after-success](power-cut-after-success.md): A power cut soon after `publish` or `import` lost the model's file.
- [power-cut-changes-a-conversations-version](power-cut-changes-a-conversations-version.md): After a power cut during its first reply, a conversation went on with another version.
- [private-chat-crawls-beside-its-only-holder](private-chat-crawls-beside-its-only-holder.md): A private chat waited 20 s for each fetch, if its only live holder was on its LAN.
- [private-chat-is-shown-to-the-lan](private-chat-is-shown-to-the-lan.md): A private chatter asked a stranger on its own LAN for nearly every slice of a chat.
- [private-chat-leaves-saved-contexts](private-chat-leaves-saved-contexts.md): A private chat with a synthetic model left saved conversations on the disk.
- [private-chatter-shows-its-slices-to-stand-ins-and-sources](private-chatter-shows-its-slices-to-stand-ins-and-sources.md): A private chatter showed its slices to a stand-in on its LAN, and to the sources of a fill.
- [private-lookups-reach-donors](private-lookups-reach-donors.md): A private chatter told donors which slices it sought, although a tracker answered.
- [private-restart-changes-conversations-version](private-restart-changes-conversations-version.md): After a private restart, a conversation changed version if the new one had given its reply to another question.
- [private-restart-changes-version](private-restart-changes-version.md): On a private machine, a conversation went on with new weights after a restart.
- [private-run-fetches-from-a-housemate](private-run-fetches-from-a-housemate.md): `run --private` fetched from a housemate's donor that had a forwarded port.
- [processes-each-take-the-whole-max-download](processes-each-take-the-whole-max-download.md): Separate processes on one data folder each took the whole `max-download`.
- [processes-each-take-the-whole-max-upload](processes-each-take-the-whole-max-upload.md): Separate processes on one data folder each took the whole `max-upload`.
- [proofs-pass-max-upload](proofs-pass-max-upload.md): A donor's proofs took it over its `max-upload`.
- [proxy-hides-why-plain-http-fails](proxy-hides-why-plain-http-fails.md): Behind `HTTP_PROXY`, a site that needs its name failed with a bare 404.
- [prune-after-rollback-deletes-model](prune-after-rollback-deletes-model.md): `rm --withdrawn` deleted a version that the operator had listed again.
- [prune-frees-nothing-in-two-swarms](prune-frees-nothing-in-two-swarms.md): `rm --withdrawn` could not free a model that two swarms had both withdrawn.
- [prune-keeps-removed-twin](prune-keeps-removed-twin.md): `rm b` and then `rm --withdrawn` freed nothing if a withdrawn `a` was the same file.
- [publish-deletes-withdrawn-last-copies](publish-deletes-withdrawn-last-copies.md): On disks that were full to the headroom, a `publish` deleted a withdrawn model's last copies.
- [publish-fails-but-has-signed](publish-fails-but-has-signed.md): A `publish` whose last sync failed did not say that the model had been replaced.
- [publish-returns-before-the-swarm-has-it](publish-returns-before-the-swarm-has-it.md): A conversation that began just after `publish` got the replaced version.
- [publish-signs-a-damaged-download](publish-signs-a-damaged-download.md): One damaged answer while `publish hf:` read a model was signed.
- [publish-signs-the-operators-own-mirror](publish-signs-the-operators-own-mirror.md): `publish` signed a web address that every volunteer had to refuse.
- [publish-through-linked-folder](publish-through-linked-folder.md): In a folder that was entered through a symbolic link, `publish ../m.gguf` signed another file.
- [publishing-a-url-bursts-past-max-download](publishing-a-url-bursts-past-max-download.md): `publish URL` took several times `max-download` for many seconds.
- [pull-all-without-engine](pull-all-without-engine.md): `pull --all` said nothing of a missing llama.cpp, so no chat then worked offline.
- [pull-beside-donor-evicts-and-fails](pull-beside-donor-evicts-and-fails.md): A pull that could not fit beside files shared with the donor evicted other models, and failed.
- [pull-beside-rm](pull-beside-rm.md): `pull --all` succeeded with half of a model if `rm` ran meanwhile.
- [pull-gives-up-on-short-waits](pull-gives-up-on-short-waits.md): A pull gave up on a web server that kept asking for a short wait.
- [pull-gives-up-within-a-stated-limit](pull-gives-up-within-a-stated-limit.md): A pull gave up within a web server's stated limit.
- [pull-leans-on-removed-import](pull-leans-on-removed-import.md): Nothing said that a pulled version still needed the imported file of a removed one.
- [pull-misses-failed-sync](pull-misses-failed-sync.md): After a passing write error, `pull --all` could succeed with slices missing.
- [pull-starves-behind-three-chats](pull-starves-behind-three-chats.md): A pull failed behind three honest chats at its only holder.
- [pull-starves-beside-a-stuck-chat](pull-starves-beside-a-stuck-chat.md): A pull got nothing from a busy holder while its node's chat waited for something else.
- [pydantic-bounds-refused](pydantic-bounds-refused.md): Schemas with pydantic's own names for bounds were refused.
- [pydantic-word-boundary-is-ascii](pydantic-word-boundary-is-ascii.md): In a pattern of pydantic's, `\b` knew only ASCII letters.
- [python-list-becomes-string](python-list-becomes-string.md): An argument that was written as a Python list reached the client as a string.
- [quantising-hides-an-overflow](quantising-hides-an-overflow.md): In a quantised model, an overflow gave a wrong reply with status 200.
- [quic-guard-closes-honest-connections](quic-guard-closes-honest-connections.md): The guard on QUIC could close an honest connection that had many requests behind one lost packet.
- [quit-key-leaves-no-echo](quit-key-leaves-no-echo.md): The terminal's quit key, pressed during a reply, left it without echo.
- [quitting-the-browser-loses-the-words-shown](quitting-the-browser-loses-the-words-shown.md): Quitting the browser during a reply lost the words that were shown.
- [quoted-call-fails-the-reply](quoted-call-fails-the-reply.md): A tool call that was quoted on several lines failed the reply.
- [quoted-call-in-a-tag-is-made](quoted-call-in-a-tag-is-made.md): A call that Llama only quoted was made again, if a tag, a bracket or a comma ended its line.
- [quoted-call-is-made](quoted-call-is-made.md): A tool call that the model only quoted, with the real token, was made.
- [quoted-function-tag-fails-reply](quoted-function-tag-fails-reply.md): An answer that quoted `<function=NAME>` failed.
- [quoted-invite-is-refused](quoted-invite-is-refused.md): An invite from a mail or a chat was refused as mistyped.
- [quoted-json-becomes-a-call](quoted-json-becomes-a-call.md): Llama's prose that quoted the JSON of a call became a call.
- [quoted-plural-fails-a-meant-call](quoted-plural-fails-a-meant-call.md): A meant call failed after a word such as 'docs' in single quotes.
- [random-refusals-fail-a-chat](random-refusals-fail-a-chat.md): A web server that refused most requests at random, and did not say for how long, failed a chat.
- [rare-constructs-change-the-prompt](rare-constructs-change-the-prompt.md): A tool's result lost its name, and some rare constructs gave another prompt than Python's.
- [rate-limited-web-server-stalls-pull](rate-limited-web-server-stalls-pull.md): A web server that allows five requests a second and no burst failed a chat.
- [read-error-deletes-a-file](read-error-deletes-a-file.md): A passing read error deleted a slice's file.
- [read-errors-delete-intact-copies](read-errors-delete-intact-copies.md): Two seconds of read errors made a donor delete all its intact copies of a replaced version.
- [reasoning-off-turns-it-on](reasoning-off-turns-it-on.md): Turning reasoning off turned it on for Hy3, and the reasoning came as the answer.
- [reasoning-that-begins-with-a-space-is-content](reasoning-that-begins-with-a-space-is-content.md): Reasoning that began with a space came as content.
- [reasoning-to-self-is-the-answer](reasoning-to-self-is-the-answer.md): Muse Spark's reasoning and headers were run together with its answer.
- [recheck-swaps-another-models-file](recheck-swaps-another-models-file.md): A damaged slice in one model made the seed give up another model's sound file.
- [redirect-halves-a-slow-rate-limit](redirect-halves-a-slow-rate-limit.md): A web server that redirected to itself, and limited its rate with 503, was used at half of that rate.
- [redirected-conversation-cuts-messages](redirected-conversation-cuts-messages.md): With its output redirected, a conversation cut long lines and split messages of several lines.
- [reference-reaches-another-client](reference-reaches-another-client.md): `item_reference` reached the input of another client.
- [reference-without-a-type-is-refused](reference-without-a-type-is-refused.md): An `item_reference` that left out its `type` was refused.
- [refetched-slice-changes-swarm](refetched-slice-changes-swarm.md): A moved donor that fetched an unreadable slice again could delete the earlier swarm's last copy of it.
- [refusal-advises-what-does-not-help](refusal-advises-what-does-not-help.md): A refusal's first advice, to start a new conversation, did not help a client that rewrites its questions.
- [refusal-names-the-wrong-version](refusal-names-the-wrong-version.md): A refusal advised a version that the conversation had not begun with.
- [refusals-have-openais-form](refusals-have-openais-form.md): Some refusals had OpenAI's form in Anthropic's and Ollama's APIs.
- [refused-ban-is-reported-as-sent](refused-ban-is-reported-as-sent.md): A ban that a tracker refused was reported as sent.
- [refused-catalogue-counts-as-confirmed](refused-catalogue-counts-as-confirmed.md): A chatter that had refused a tracker's catalogue still called its own confirmed.
- [refused-copy-evicts](refused-copy-evicts.md): An `import --copy` that was refused had already evicted an older version.
- [refused-copy-fetches-a-header](refused-copy-fetches-a-header.md): An `import --copy` that had no room evicted weights all the same.
- [refused-init-replaces-node-keys](refused-init-replaces-node-keys.md): A `share` or `init` that failed, because `operator/` was on a drive that was away, replaced the tracker's and the seed's keys.
- [refused-leave-takes-last-copies-offline](refused-leave-takes-last-copies-offline.md): A `leave` that refused had already removed the donor's service, so the copies that it kept were served to nobody.
- [refused-rm-ends-background-pull](refused-rm-ends-background-pull.md): `rm` cancelled a background pull although it was refused, and `rm --withdrawn` one that would have followed the new version.
- [reinstall-after-upgrade-leaves-no-donor](reinstall-after-upgrade-leaves-no-donor.md): After an upgrade, a failed `service install` put back a service that could not start.
- [relay-wait-is-paid-for-each-layer](relay-wait-is-paid-for-each-layer.md): A chat behind a symmetric NAT waited 10 s for each further holder that needed a tracker's relay.
- [relayed-slices-fill-a-donor-for-good](relayed-slices-fill-a-donor-for-good.md): Where nobody was enrolled, slices that a donor relayed filled its disk with spare copies.
- [release-after-an-upgrade-offers-a-version-that-nobody-has](release-after-an-upgrade-offers-a-version-that-nobody-has.md): After an upgrade, `release` offered a version that nobody had.
- [release-announces-another-models-waiting-version](release-announces-another-models-waiting-version.md): Releasing one model took another away from everybody.
- [release-offers-a-version-that-nobody-has](release-offers-a-version-that-nobody-has.md): `release` replaced a working model with one whose file was away.
- [release-waits-for-ever-in-a-restored-folder](release-waits-for-ever-in-a-restored-folder.md): In a restored folder, `release --when-ready` waited for ever.
- [reload-sends-a-message-without-the-reply-before-it](reload-sends-a-message-without-the-reply-before-it.md): The chat page could send a waiting message without the turn before it.
- [remembered-redirect-proves-a-lost-model](remembered-redirect-proves-a-lost-model.md): A donor deleted the last copies of a model that had been taken down, because an old download link still worked.
- [remounted-drive-stays-uncounted](remounted-drive-stays-uncounted.md): After a donor's drive was unmounted for a moment, its copies were served to nobody.
- [removal-without-the-drive-ends-older-privacy](removal-without-the-drive-ends-older-privacy.md): A chat and a removal without the drive ended the privacy of an earlier version's folder.
- [remove-deletes-another-model](remove-deletes-another-model.md): On the chat page, Remove deleted another model than the selected one.
- [removed-donor-is-still-enrolled](removed-donor-is-still-enrolled.md): `enrol --remove` succeeded, but the donor went on counting.
- [removed-revoked-donor-stays-enrolled](removed-revoked-donor-stays-enrolled.md): `enrol --remove` on a revoked donor succeeded, but could leave it on the list.
- [removed-seed-is-counted](removed-seed-is-counted.md): `status` counted a seed that had been removed from the catalogue.
- [removed-tracker-holds-model-back](removed-tracker-holds-model-back.md): A removed tracker that still ran could make a ban go out with an earlier version of a model.
- [renamed-folder-forgets-its-drive](renamed-folder-forgets-its-drive.md): A data folder that was renamed while its drive was away forgot the drive.
- [reordered-union-is-not-merged](reordered-union-is-not-merged.md): A recursive union still failed if its operands came in different orders.
- [repair-bounces-between-busy-holders](repair-bounces-between-busy-holders.md): Under chats, a repair's last slice bounced between two holders, and took half as long again as the bound.
- [repair-ignores-the-returned-file](repair-ignores-the-returned-file.md): A repair went on waiting for room after a retired model's file had come back to the seed.
- [repair-ignores-the-returned-seed](repair-ignores-the-returned-seed.md): A repair went on waiting for room after the seed had come back.
- [repair-waits-as-a-spare-copy](repair-waits-as-a-spare-copy.md): Under chats, a slice that was on order as a spare copy took up to six times the bound to be repaired.
- [repeated-change-after-a-rollback-is-undone](repeated-change-after-a-rollback-is-undone.md): `catch-up` undid a revocation that was repeated after a rollback.
- [repeated-command-does-not-sync](repeated-command-does-not-sync.md): After a failed sync, running the command again saved nothing.
- [repeated-move-trusts-failed-write](repeated-move-trusts-failed-write.md): A move that was run again after a write error deleted the cache, and left a file that was never saved.
- [repeated-slow-schema-shuts-out-others](repeated-slow-schema-shuts-out-others.md): A client that kept sending one slow schema made everybody else's schemas fail.
- [repeated-withdraw-cancels-the-staged-version](repeated-withdraw-cancels-the-staged-version.md): Running `withdraw` again silently cancelled the staged version.
- [replaced-catalogue-drops-waiting-publish](replaced-catalogue-drops-waiting-publish.md): Copying the tracker's catalogue over a lost one dropped a `publish` that was waiting for the seed.
- [replaced-turn-not-kept](replaced-turn-not-kept.md): A turn on a replaced version could not fetch its lost weights again, although donors had them.
- [replaced-version-cannot-be-exported](replaced-version-cannot-be-exported.md): `export` of a replaced version said `no reachable holder`, while donors had all of it.
- [replaced-version-fails-on-a-slow-link](replaced-version-fails-on-a-slow-link.md): A conversation on a replaced version failed on a link that needs over 15 s for a chunk.
- [replaced-version-fetches-crawl](replaced-version-fetches-crawl.md): Once a replaced version had made way, a turn on it waited seconds for each slice.
- [replaced-version-gives-up-between-chunks](replaced-version-gives-up-between-chunks.md): A conversation on a replaced version gave up on a slow donor when it moved on to the next layer.
- [replacement-shuts-out-the-page](replacement-shuts-out-the-page.md): After the operator replaced a model, another user's chats were refused with no clear remedy if the cache was full.
- [reply-commands-the-terminal](reply-commands-the-terminal.md): A reply in `kestrel run` could write to the clipboard, unseen.
- [reply-during-a-backup-changes-versions](reply-during-a-backup-changes-versions.md): A conversation that began during a backup changed versions after that was restored.
- [reply-loses-indentation](reply-loses-indentation.md): A reply lost the indentation of its first line.
- [reply-that-fits-is-not-saved](reply-that-fits-is-not-saved.md): A finished reply that fitted in the browser's storage was not saved, and came back as failed.
- [required-flag-fails-the-template](required-flag-fails-the-template.md): A tool with `"required": true` was refused by the templates of gpt-oss and Gemma 4.
- [rescue-is-slower-than-its-bound](rescue-is-slower-than-its-bound.md): Behind a first tracker that ordered nothing, a donor was given only 6 to 12 repairs a second.
- [response-after-a-reply-opens-no-turn](response-after-a-reply-opens-no-turn.md): With DeepSeek V3.1, a response that followed a reply was written in the user's place.
- [responses-ignore-a-request-for-encrypted-reasoning](responses-ignore-a-request-for-encrypted-reasoning.md): A client that asked for encrypted reasoning lost the model's reasoning.
- [responses-ignore-a-request-for-log-probabilities](responses-ignore-a-request-for-log-probabilities.md): A request for log probabilities in `include` was ignored.
- [responses-joins-two-messages](responses-joins-two-messages.md): `responses` ran two messages of the assistant together.
- [restaging-is-said-not-to-fit](restaging-is-said-not-to-fit.md): `publish --staged` said that a model would not fit, counting the staged version that it replaced.
- [restart-displaces-withdrawn-model](restart-displaces-withdrawn-model.md): While a donor with free room was restarting or on probation, a new model could delete a withdrawn one's last copies.
- [restart-forgets-last-use](restart-forgets-last-use.md): After a restart the cache evicted the model that was used last, and kept one that was never used.
- [restart-forgets-the-second-rival](restart-forgets-the-second-rival.md): A restart forgot the second rival.
- [restart-skips-hand-over](restart-skips-hand-over.md): If the tracker was restarted or paused during `leave`, the donor stopped handing on, and deleted its copies.
- [restart-starves-repair](restart-starves-repair.md): Donors that died while the tracker restarted were repaired in the lowest class, if chats were busy.
- [restarted-seed-proves-an-unsaved-file](restarted-seed-proves-an-unsaved-file.md): A restarted seed vouched for a file that its disk had never saved.
- [restarted-serve-ends-a-conversations-privacy](restarted-serve-ends-a-conversations-privacy.md): A conversation lost its privacy when `serve` was restarted or suspended.
- [restarted-serve-strands-conversation](restarted-serve-strands-conversation.md): A conversation in the terminal never recovered from a restart of `serve`.
- [restarted-tracker-rescues-nothing](restarted-tracker-rescues-nothing.md): A second tracker that had been restarted never ordered the repair that the first neglected.
- [restarted-tracker-spends-the-reserve](restarted-tracker-spends-the-reserve.md): Where nobody was enrolled, a restarted tracker gave the room for repairs to a model that did not fit.
- [restarts-fill-disks-for-good](restarts-fill-disks-for-good.md): Where nobody is enrolled, restarts can fill small disks with fourth copies, and the next death is not repaired.
- [restore-changes-the-version-of-a-newly-used-model](restore-changes-the-version-of-a-newly-used-model.md): After a restore, a conversation with a model that the backup had not used changed version.
- [restore-drops-waiting-publish](restore-drops-waiting-publish.md): After a restore, `catch-up` undid a `publish` that had been waiting for the seed.
- [restore-forgets-an-offline-conversations-version](restore-forgets-an-offline-conversations-version.md): After a restore, a conversation that had begun offline on a replaced version changed versions.
- [restore-lists-a-replaced-seed-key-again](restore-lists-a-replaced-seed-key-again.md): A restore made a seed's replaced key trusted again.
- [restore-moves-a-conversation-to-another-swarms-model](restore-moves-a-conversation-to-another-swarms-model.md): After a restore, a conversation went on with another swarm's model.
- [restore-pins-an-old-licence-on-new-versions](restore-pins-an-old-licence-on-new-versions.md): After a restore, later versions of a model were shown under an earlier one's licence.
- [restore-revives-stolen-seed-key](restore-revives-stolen-seed-key.md): After `rotate-key --stolen-folder`, a restore signed the stolen seed key back into the catalogue.
- [restore-revives-undone-waiting-version](restore-revives-undone-waiting-version.md): After a restore, `catch-up` brought back a waiting version that the operator had undone.
- [restore-with-a-replaced-seed-key-is-not-noticed](restore-with-a-replaced-seed-key-is-not-noticed.md): A restore with a replaced seed key was not reported as behind.
- [restored-branch-calls-withdrawn-replaced](restored-branch-calls-withdrawn-replaced.md): A node that joined a restored server before `catch-up` could count a withdrawn version as replaced.
- [restored-chatter-changes-a-conversations-version](restored-chatter-changes-a-conversations-version.md): After a chatter's folder was restored, a conversation went on with another version.
- [restored-copies-count-unsynced](restored-copies-count-unsynced.md): A donor vouched for files that had been copied into its folder and had not reached the disk.
- [restored-discard-deletes-a-later-model](restored-discard-deletes-a-later-model.md): A `discard` from before the backup destroyed a model that was published later.
- [restored-file-is-served-late](restored-file-is-served-late.md): A seed served a large file that was put back only as fast as it could read it again.
- [restored-folder-prints-a-revoked-invite](restored-folder-prints-a-revoked-invite.md): `invite` in a restored folder printed an invite that the swarm had revoked.
- [restored-page-shows-settings-that-it-does-not-send](restored-page-shows-settings-that-it-does-not-send.md): A restored page showed settings that it did not send.
- [restored-seed-at-a-new-address-leaves-its-old-key-listed](restored-seed-at-a-new-address-leaves-its-old-key-listed.md): A seed that was restored without its key at a new address left the old key listed.
- [restored-seed-forgets-the-replaced-version](restored-seed-forgets-the-replaced-version.md): After a restore, the seed no longer freed room for a new version.
- [restored-seed-proves-no-replaced-version](restored-seed-proves-no-replaced-version.md): After a restore, donors that held a replaced version could not leave.
- [restored-seed-undoes-a-replacement](restored-seed-undoes-a-replacement.md): A restored seed that lacked a new model's file signed the replaced version back in.
- [restored-server-confirms-a-replaced-version](restored-server-confirms-a-replaced-version.md): A restored server confirmed its old catalogue before it had heard from the swarm.
- [restored-server-hands-out-an-undone-version](restored-server-hands-out-an-undone-version.md): A restored server handed out a version that it knew the operator had undone.
- [restored-server-hands-out-what-it-knows-is-withdrawn](restored-server-hands-out-what-it-knows-is-withdrawn.md): A restored server forked by itself, and handed out models that it knew were retired.
- [restored-server-never-meets-second-tracker](restored-server-never-meets-second-tracker.md): A restored server with a new tracker never heard that it was behind, if another tracker still ran or a theft had been declared.
- [restored-server-readmits-whom-it-knows-is-revoked](restored-server-readmits-whom-it-knows-is-revoked.md): A restored server served a revoked member, although it had heard of the revocation.
- [restored-server-that-signed-confirms-a-replaced-version](restored-server-that-signed-confirms-a-replaced-version.md): A restored server that had signed anything confirmed its old catalogue.
- [restored-share-strands-friends](restored-share-strands-friends.md): A link with a swarm's new address said "Joined" and did nothing.
- [restored-tracker-admits-a-removed-seed](restored-tracker-admits-a-removed-seed.md): A restored tracker admitted a seed that it knew the swarm had removed.
- [restored-tracker-counts-a-donor-that-was-unenrolled](restored-tracker-counts-a-donor-that-was-unenrolled.md): A restored tracker counted a donor that it knew the swarm had unenrolled.
- [restored-tracker-strands-volunteers](restored-tracker-strands-volunteers.md): Volunteers never dialled the new tracker of a server that was restored from an old backup.
- [resumed-move-offers-private-weights](resumed-move-offers-private-weights.md): A move that was resumed after `rm` offered a private chat's weights.
- [resumed-tracker-skips-catching-up](resumed-tracker-skips-catching-up.md): After `resume`, a tracker took itself to be up to date.
- [retired-key-stops-the-operator](retired-key-stops-the-operator.md): A key that `rotate-key` had retired could stop the operator's commands.
- [retired-model-holds-back-second-copies](retired-model-holds-back-second-copies.md): On disks full of a retired model, no new slice got a second copy until a slow model had wholly arrived.
- [retired-room-is-never-moved-into](retired-room-is-never-moved-into.md): A repair waited although a copy could have been moved into a retired model's room to make way for it.
- [retired-room-slows-repair](retired-room-slows-repair.md): While a replaced model filled the disks, the repair of thousands of small slices took longer than its bound.
- [retry-in-second-tab-loses-reply](retry-in-second-tab-loses-reply.md): A Retry in a second tab threw away the reply that the first was still getting.
- [returned-drive-hides-retired-room](returned-drive-hides-retired-room.md): A drive that was mounted a few seconds late held up repair for up to an hour.
- [returning-second-tracker-confirms-a-replaced-version](returning-second-tracker-confirms-a-replaced-version.md): A second tracker that had missed a replacement confirmed the old version.
- [returning-stranger-undoes-a-third-copy](returning-stranger-undoes-a-third-copy.md): Where nobody was enrolled, a stranger who came back could have a third real copy deleted, or the only one.
- [returning-strangers-delete-real-copies](returning-strangers-delete-real-copies.md): Where nobody was enrolled, a stranger who came back had real copies deleted, down to one.
- [revoked-donor-cannot-return-with-a-new-invite](revoked-donor-cannot-return-with-a-new-invite.md): A donor that was revoked by its id could not return with a new invite.
- [revoked-donor-with-an-enrolled-invite-stays-in](revoked-donor-with-an-enrolled-invite-stays-in.md): A revoked donor went on counting if its invite was enrolled.
- [revoked-member-returns-to-an-upgraded-swarm](revoked-member-returns-to-an-upgraded-swarm.md): In an upgraded swarm, a revoked member got back in with no other invite.
- [revoked-present-donor-stays-in](revoked-present-donor-stays-in.md): Revoking a donor that `enrol --present` had enrolled did not shut it out.
- [revoking-a-renewed-name-revokes-nothing](revoking-a-renewed-name-revokes-nothing.md): Revoking a name that had been used again shut nobody out.
- [revoking-with-host-stopped-misses-earlier-builds](revoking-with-host-stopped-misses-earlier-builds.md): A donor that was revoked while no tracker answered was still served by nodes of 82c33128.
- [rewritten-question-changes-version](rewritten-question-changes-version.md): A client that rewrites its earlier questions was moved to other weights.
- [right-key-is-refused-beside-another](right-key-is-refused-beside-another.md): The right key in `X-Api-Key` was refused if the request had another token too.
- [rm-after-going-back-deletes-current](rm-after-going-back-deletes-current.md): `rm --withdrawn` deleted the current version, if an earlier Kestrel had pulled it after a removal.
- [rm-deletes-exported-model](rm-deletes-exported-model.md): `rm` of one model deleted the weights of another that `export` had fetched again.
- [rm-fails-on-full-disk](rm-fails-on-full-disk.md): On a full disk `rm` freed nothing.
- [rm-fails-with-an-old-error](rm-fails-with-an-old-error.md): `rm --withdrawn` failed with the error of a save that was long past.
- [rm-old-version-deletes-current](rm-old-version-deletes-current.md): After a new chat template, removing the old version left no version that ran offline.
- [rm-on-a-slow-link-deletes-current](rm-on-a-slow-link-deletes-current.md): On a slow link, `rm MODEL@OLD` still deleted the current version's weights.
- [rm-unprotects-other-swarms-model](rm-unprotects-other-swarms-model.md): `rm` in one swarm let another user's chat evict the same model of another swarm.
- [rm-with-a-stale-catalogue-deletes-current](rm-with-a-stale-catalogue-deletes-current.md): `rm MODEL@OLD` still deleted the current version's weights if it was the first command since the replacement.
- [rm-with-full-cache-leaves-nothing-offline](rm-with-full-cache-leaves-nothing-offline.md): With a full cache, `rm MODEL@OLD` deleted the old header and could not store a longer new one.
- [rolled-back-server-confirms-a-replaced-version](rolled-back-server-confirms-a-replaced-version.md): A server that was rolled back to a snapshot confirmed a replaced version.
- [roomy-mirror-still-pins-spare-copies](roomy-mirror-still-pins-spare-copies.md): Beside a mirror of every model, spare copies still never made way for a repair.
- [roots-host-locks-the-service-out](roots-host-locks-the-service-out.md): Root's `host` left a new `seed/` to root, and the service did not start.
- [roots-service-reads-every-file](roots-service-reads-every-file.md): The service that root installed was less confined than the packaged one.
- [rotate-key-prints-secret-invite](rotate-key-prints-secret-invite.md): In a closed swarm, `rotate-key` passed off the operator's secret invite as "the new invite".
- [rotation-after-a-rollback-confirms-a-replaced-version](rotation-after-a-rollback-confirms-a-replaced-version.md): After a disk was rolled back to a snapshot, `rotate-key` let the tracker confirm a replaced version.
- [rotation-after-restore-undoes-changes](rotation-after-restore-undoes-changes.md): `rotate-key` on a restored server undid newer changes, once one out-of-date donor had connected.
- [rotation-retires-a-newer-key](rotation-retires-a-newer-key.md): `rotate-key` on a moved server retired the swarm's newer key.
- [rotation-retires-a-newer-key-with-no-theft](rotation-retires-a-newer-key-with-no-theft.md): `rotate-key` on a moved server retired a key that the folder never had.
- [rotten-imports-still-stop-chats](rotten-imports-still-stop-chats.md): Chats failed if a file that had been imported under several names rotted.
- [run-ignores-context-variable](run-ignores-context-variable.md): Under `serve`, `KESTREL_CONTEXT` was silently ignored by `run`.
- [run-link-forgets-limits](run-link-forgets-limits.md): Limits that were given with `run LINK` were forgotten.
- [run-link-lifts-saved-limits](run-link-lifts-saved-limits.md): Limits that were relaxed for one `run LINK` stayed relaxed.
- [run-link-saves-more-connections](run-link-saves-more-connections.md): `run LINK --max-connections 500` saved that higher limit.
- [run-refuses-a-continuing-name](run-refuses-a-continuing-name.md): `kestrel run NAME~VERSION` said that the model was unknown.
- [running-backup-changes-a-conversations-version](running-backup-changes-a-conversations-version.md): A backup of a running chatter, copied back after a kill, was not noticed.
- [running-serve-misses-theft](running-serve-misses-theft.md): A running `serve --offline` went on answering with a thief's model after `status` had heard of the theft.
- [same-router-escapes-the-ration](same-router-escapes-the-ration.md): A member who named a peer's own router could aim that peer's dials at a third party without limit.
- [saved-context-eats-headroom](saved-context-eats-headroom.md): A saved conversation took disk that `headroom` should leave free.
- [saved-context-ends-other-chats](saved-context-ends-other-chats.md): Resuming a large saved conversation failed other requests.
- [saved-listen-stops-local-chats](saved-listen-stops-local-chats.md): A model that was wholly on the disk did not run, because another program had the saved port.
- [schema-invents-time-zone](schema-invents-time-zone.md): Under a schema, a model was made to invent a time zone.
- [schema-key-forges-a-message](schema-key-forges-a-message.md): A key in a tool's schema could still forge a message.
- [second-catch-up-must-drop-changes](second-catch-up-must-drop-changes.md): After `catch-up` had joined a partly up-to-date donor's changes, the next one could not join the rest.
- [second-move-leaves-the-old-server-trusted](second-move-leaves-the-old-server-trusted.md): A second move from the same backup left the old server trusted.
- [second-rival-hides-a-withdrawal](second-rival-hides-a-withdrawal.md): A restored server handed out a withdrawn model, because it remembered only one rival.
- [second-seed-ends-a-first-that-is-down](second-seed-ends-a-first-that-is-down.md): A second seed that started while the first was down unlisted the first.
- [second-seed-from-the-backup-bans-the-first](second-seed-from-the-backup-bans-the-first.md): A second seed that was made from the backup unlisted and banned the first.
- [second-seed-undoes-a-replacement](second-seed-undoes-a-replacement.md): A second seed that lacked a new model's file signed the replaced version back in.
- [second-terminal-loses-its-chatter](second-terminal-loses-its-chatter.md): A second terminal's conversation failed with no remedy once the first had left.
- [second-tracker-fills-disks-and-stops-repair](second-tracker-fills-disks-and-stops-repair.md): A lying tracker that no donor followed filled every disk with needless copies, and so stopped repair for good.
- [second-tracker-hands-out-what-it-knows-is-replaced](second-tracker-hands-out-what-it-knows-is-replaced.md): A second tracker that took a restored server's catalogue handed out what it knew was replaced.
- [second-tracker-strands-the-last-room](second-tracker-strands-the-last-room.md): Behind a tracker that ordered nothing, a repair that fitted was never finished.
- [seed-announces-a-version-whose-file-is-away](seed-announces-a-version-whose-file-is-away.md): The seed announced a replacement whose file it could not open, and new chats then failed.
- [seed-drops-the-version-that-the-swarm-keeps](seed-drops-the-version-that-the-swarm-keeps.md): While a replacement waited for its file, the seed stopped serving the earlier version.
- [seed-hears-only-one-rival](seed-hears-only-one-rival.md): The seed heard of only one rival.
- [seed-keeps-its-folders-side-of-a-fork-to-itself](seed-keeps-its-folders-side-of-a-fork-to-itself.md): A seed could keep its folder's side of a fork to itself.
- [seed-stays-behind-its-moved-tracker](seed-stays-behind-its-moved-tracker.md): A seed that had been advertised beside its own tracker did not move with it.
- [seed-stopped-in-a-pause-gets-model-announced](seed-stopped-in-a-pause-gets-model-announced.md): A `publish` that a paused seed had saved was announced once that seed had been stopped.
- [seed-swaps-sound-file-for-damaged](seed-swaps-sound-file-for-damaged.md): A seed closed the last sound copy of a model for a replacement that only a sample had verified.
- [seed-with-a-new-key-tries-only-once](seed-with-a-new-key-tries-only-once.md): A seed with a new key tried only once to sign itself in.
- [seeds-own-file-counts-as-a-copy](seeds-own-file-counts-as-a-copy.md): `status` counted the seed's own file as one of the three copies.
- [separate-home-hides-absent-drive](separate-home-hides-absent-drive.md): With the data folder on a file system of its own, neither a donor nor `leave` missed an absent drive.
- [serve-ignores-a-returned-drive](serve-ignores-a-returned-drive.md): `serve` never used the weights on a drive that was mounted late.
- [serve-still-crawls-on-a-replaced-version](serve-still-crawls-on-a-replaced-version.md): A `serve` that had met the donors earlier still took minutes for a turn on a replaced version.
- [server-that-knows-of-a-theft-takes-the-thiefs-model](server-that-knows-of-a-theft-takes-the-thiefs-model.md): A moved server took a thief's model after it had heard of the theft.
- [service-missed-by-other-path](service-missed-by-other-path.md): `leave` missed the service when the data folder was named through a symbolic link.
- [service-path-with-percent](service-path-with-percent.md): `service install` did not escape `%` or `\` for systemd.
- [share-before-dns-never-asks-router](share-before-dns-never-asks-router.md): If its name did not resolve when `share` started, it never asked the router for its ports.
- [share-ignores-a-lowered-max-download](share-ignores-a-lowered-max-download.md): `share` went on reading a web model at the old speed after `max-download` was lowered.
- [share-link-displaces-enrolled-invite](share-link-displaces-enrolled-invite.md): `run LINK` replaced a donor's enrolled invite with the link's.
- [share-page-escapes-limits](share-page-escapes-limits.md): A download from a share's page went on through `pause`.
- [share-reads-a-web-model-past-every-cap](share-reads-a-web-model-past-every-cap.md): `share` read a web model at full speed, past `monthly-cap`, and counted none of it.
- [share-revokes-public-invite-of-init](share-revokes-public-invite-of-init.md): `share` revoked the public invite of a swarm that `init` had made and an earlier version had shared.
- [share-silent-on-move-behind-nat](share-silent-on-move-behind-nat.md): `share` did not say when the provider moved the home behind its own NAT.
- [shared-files-never-make-room](shared-files-never-make-room.md): A replaced version that the owner had also pulled filled the disk for good.
- [shared-opening-dispels-doubt](shared-opening-dispels-doubt.md): An opening that two versions shared chose the wrong one, where the turn should have been refused.
- [shared-opening-outranks-whole-reply](shared-opening-outranks-whole-reply.md): A version that had begun a reply alike took over a trimmed conversation.
- [shared-slices-are-ordered-twice](shared-slices-are-ordered-twice.md): A slice that two models shared was ordered once for each.
- [shared-slices-folder-loses-last-copies](shared-slices-folder-loses-last-copies.md): Two nodes whose `slices` led to one folder deleted each other's last copies.
- [shift-enter-joins-words](shift-enter-joins-words.md): In the terminal, Shift-Enter joined two words, and Alt-Enter typed an escape.
- [short-cut-ends-an-old-conversation](short-cut-ends-an-old-conversation.md): After 14 s without a network, a conversation on a replaced version was told to start again.
- [short-maintenance-waits-are-doubled](short-maintenance-waits-are-doubled.md): A page about maintenance that asked for short waits doubled each of them.
- [short-outage-shows-later-private-chats-to-the-lan](short-outage-shows-later-private-chats-to-the-lan.md): After a short outage, later private chats were fetched from a stranger on the LAN.
- [short-patience-doubles-download-cap](short-patience-doubles-download-cap.md): With a short `--patience`, a chat downloaded at twice its `max-download`.
- [short-ranges-under-a-rate-limit](short-ranges-under-a-rate-limit.md): A web server that limited its rate and sent only the start of each range stalled chats.
- [short-second-reply-changes-version](short-second-reply-changes-version.md): A conversation that opened with a common greeting still changed version after a short stop.
- [short-stop-and-trim-changes-version](short-stop-and-trim-changes-version.md): A conversation changed version if under 16 bytes of a reply were kept and its history was trimmed.
- [short-stop-changes-version](short-stop-changes-version.md): If a client kept under 16 bytes of a first reply that the node had finished, its conversation counted as new.
- [show-refuses-a-continuing-name](show-refuses-a-continuing-name.md): `/api/show` gave 404 for `NAME~VERSION`, which `/api/chat` takes.
- [shown-call-fails-under-tool-choice-none](shown-call-fails-under-tool-choice-none.md): Under `"tool_choice": "none"`, a reply that showed the form of a call failed.
- [shut-out-peers-hide-the-fork](shut-out-peers-hide-the-fork.md): In a closed swarm, volunteers whose invites were newer than a restored backup could not report the fork.
- [slices-wait-long-for-their-syncs](slices-wait-long-for-their-syncs.md): On a disk that syncs slowly, a pull waited in silence, and a power cut could undo a chat that had worked.
- [slow-catalogue-lets-a-stale-folder-sign](slow-catalogue-lets-a-stale-folder-sign.md): Over a slow link, a folder that was behind the swarm signed a change.
- [slow-donors-hold-the-seed](slow-donors-hold-the-seed.md): Slow donors could hold all of the seed's places for first copies.
- [slow-holders-are-hung-up-on](slow-holders-are-hung-up-on.md): A node with a fast link hung up on holders that were slow themselves.
- [slow-holders-get-double-orders](slow-holders-get-double-orders.md): On slow and busy uplinks, repairs were ordered twice, and took longer than the bound.
- [slow-name-server-fails-chat-behind-proxy](slow-name-server-fails-chat-behind-proxy.md): Behind a proxy, one dead name server failed every chat with a plain HTTP model.
- [slow-name-server-leads-proxy-home](slow-name-server-leads-proxy-home.md): A name server that took three seconds got a volunteer's proxy sent into the home.
- [slow-named-pipe-fails-run](slow-named-pipe-fails-run.md): `run` gave up after a minute on a named pipe that another command had open for writing.
- [slow-rate-limit-wastes-every-answer](slow-rate-limit-wastes-every-answer.md): A web server that answered once in three seconds, and did not say so, failed a chat.
- [slow-schema-ends-other-chats](slow-schema-ends-other-chats.md): One request's tool schema ended everybody else's chats with that model.
- [slow-stop-ends-stream-in-order](slow-stop-ends-stream-in-order.md): If the engine was slow to stop, a shutdown still passed half a reply for a whole one.
- [slow-tracker-gets-unserved-model](slow-tracker-gets-unserved-model.md): If the tracker was slow to answer, `ban` still announced a `publish` that was waiting for the seed.
- [slow-witness-never-counts](slow-witness-never-counts.md): A donor never got under its cap if its witness read less than about 4 MB/s.
- [small-alignment-crashes-run-file](small-alignment-crashes-run-file.md): A model whose file was aligned to 8 bytes worked in a swarm, but crashed `run --file`.
- [small-cache-wipes-by-other-model](small-cache-wipes-by-other-model.md): A cache that was too small for a pulled model still deleted it, at a smaller model's first chat.
- [small-donors-stop-all-eviction](small-donors-stop-all-eviction.md): Two small donors in other networks stopped all eviction in a swarm that was all in one.
- [small-donors-stop-third-copies](small-donors-stop-third-copies.md): Two small donors in other networks kept a swarm that was all in one at two copies.
- [small-eviction-takes-dense-weights](small-eviction-takes-dense-weights.md): A small eviction left a pulled model unable to start.
- [small-mtu-blocks-quic](small-mtu-blocks-quic.md): A path with an MTU of 1,280 bytes, as behind many VPNs, carried no QUIC.
- [snapshot-from-before-the-first-start-confirms-at-once](snapshot-from-before-the-first-start-confirms-at-once.md): A snapshot from before the first start confirmed a replaced version at once.
- [snapshot-holds-back-what-has-gone-out](snapshot-holds-back-what-has-gone-out.md): After a rollback to a snapshot, the server took back a replacement that had gone out.
- [snapshot-makes-eviction-empty-the-cache](snapshot-makes-eviction-empty-the-cache.md): On a full disk with a snapshot, a small pull deleted the whole cache, and still failed.
- [space-does-not-send-clear](space-does-not-send-clear.md): A space did not send `/clear` to the model, as the help said that it would.
- [spaced-channel-puts-reasoning-in-the-answer](spaced-channel-puts-reasoning-in-the-answer.md): With a space after `<|channel|>`, reasoning came as the answer.
- [spaced-fence-makes-the-quoted-call](spaced-fence-makes-the-quoted-call.md): A call between fences was made if the first stood amid a line, before a space.
- [spare-copies-are-evicted-and-fetched-for-ever](spare-copies-are-evicted-and-fetched-for-ever.md): Full donors evicted and fetched the same spare copies for ever.
- [spare-copies-outlive-withdrawn-model](spare-copies-outlive-withdrawn-model.md): Where donors were trusted, a new model deleted a withdrawn one while spare copies filled the disks.
- [spare-copies-starve-second-model](spare-copies-starve-second-model.md): Where nobody is enrolled, spare copies can leave a large new model without room.
- [spare-that-rots-under-a-running-donor-is-not-mended](spare-that-rots-under-a-running-donor-is-not-mended.md): A spare manifest that rotted while its donor ran was not mended, so a second fault lost a retired version's manifest.
- [split-address-with-a-query](split-address-with-a-query.md): `publish` refused a split model whose address has a query.
- [split-after-a-theft-loses-one-side](split-after-a-theft-loses-one-side.md): A backup from before a theft chose one side of a split swarm by itself.
- [split-after-a-theft-refuses-every-catch-up](split-after-a-theft-refuses-every-catch-up.md): A backup from before a theft could not catch up with a split swarm.
- [split-import-lost-with-one-part](split-import-lost-with-one-part.md): With one file of an imported model missing, the others were ignored too.
- [split-synthetic-model-differs](split-synthetic-model-differs.md): A synthetic model in parts gave one reply from the file and another in the swarm.
- [staged-copies-yield-at-random](staged-copies-yield-at-random.md): Staged copies made way at random, and left some slices with one copy while others had three.
- [stale-imports-hide-a-sound-one](stale-imports-hide-a-sound-one.md): After `rm --withdrawn`, earlier imports of an overwritten file made every chat fail.
- [stale-imports-still-stop-chats](stale-imports-still-stop-chats.md): Chats failed if four earlier imports led to a file that had been overwritten.
- [stale-obsolete-mark-deletes-last-copies](stale-obsolete-mark-deletes-last-copies.md): A donor that had missed the undoing of a withdrawal deleted the listed model's last copies.
- [stale-successor-serves-a-withdrawn-model](stale-successor-serves-a-withdrawn-model.md): A successor that had been away served a withdrawn model.
- [stale-tracker-confirms-old-model](stale-tracker-confirms-old-model.md): A tracker that was cut off from the operator had a replaced model answer as the newest.
- [stale-tracker-has-a-replacement-undone](stale-tracker-has-a-replacement-undone.md): On a stale tracker's word, a command took back a replacement that the swarm already had.
- [stalled-handshakes-shut-out-newcomers](stalled-handshakes-shut-out-newcomers.md): Strangers who stalled their QUIC handshakes kept newcomers from a tracker and a seed.
- [start-deletes-a-file-being-moved](start-deletes-a-file-being-moved.md): A donor deleted a file that was still being moved in.
- [start-deletes-export-named-files](start-deletes-export-named-files.md): A start deleted any file in the chatter's folder whose name began with `export-`.
- [starting-to-donate-ends-a-reply](starting-to-donate-ends-a-reply.md): Starting to donate ended every reply in progress.
- [status-after-the-last-withdrawal-crashes-the-tracker](status-after-the-last-withdrawal-crashes-the-tracker.md): A tracker could crash just after the swarm's last model was withdrawn.
- [status-asks-for-donors-that-it-has](status-asks-for-donors-that-it-has.md): After a tracker's key was replaced, `status` asked for three more donors while three were proving themselves.
- [status-calls-an-uncopied-version-ready](status-calls-an-uncopied-version-ready.md): `status` called a version ready to announce that no donor had.
- [status-calls-claimed-copies-ready](status-calls-claimed-copies-ready.md): `status` called a model ready on copies that nobody had vouched for.
- [status-forgets-theft](status-forgets-theft.md): `status` and `doctor` saved nothing of a theft that a tracker told them of.
- [status-misstates-the-lack](status-misstates-the-lack.md): `status` asked for disk that was not needed, and for none where some was.
- [status-refuses-banned-operator](status-refuses-banned-operator.md): `status` was refused to an operator whose own network was banned.
- [status-waits-for-a-dead-tracker](status-waits-for-a-dead-tracker.md): After a new signing key, every `status` waited three seconds for a tracker that was down.
- [stolen-folder-bars-present-donors-for-good](stolen-folder-bars-present-donors-for-good.md): After `rotate-key --stolen-folder`, `enrol --present` could not enrol the same donors again.
- [stolen-folder-interrupted-says-nothing](stolen-folder-interrupted-says-nothing.md): Ctrl-C in the first wait of `rotate-key --stolen-folder` said only "interrupted".
- [stolen-folder-keeps-thiefs-tracker](stolen-folder-keeps-thiefs-tracker.md): On a replacement machine, `rotate-key --stolen-folder` left the stolen tracker listed without a word.
- [stolen-folder-leaves-thiefs-model](stolen-folder-leaves-thiefs-model.md): `rotate-key --stolen-folder` hid the theft from members, and could lose the tracker's new key.
- [stolen-folder-replaces-nothing-after-a-killed-move](stolen-folder-replaces-nothing-after-a-killed-move.md): After a killed `trackers --add`, `rotate-key --stolen-folder` replaced nothing.
- [stolen-folder-restart-strands-volunteers](stolen-folder-restart-strands-volunteers.md): `rotate-key --stolen-folder` said to restart before the volunteers had heard of the new keys.
- [stolen-folder-signs-before-saving-keys](stolen-folder-signs-before-saving-keys.md): A killed `rotate-key --stolen-folder` listed a tracker whose key was never saved.
- [stop-at-a-calls-tag-ignored](stop-at-a-calls-tag-ignored.md): A stop string that is a call's tag was ignored.
- [stop-of-white-space-ignored](stop-of-white-space-ignored.md): A stop string was not seen in white space at the edge of the content.
- [stop-on-special-token-ignored](stop-on-special-token-ignored.md): A stop string that is a control token was ignored.
- [stop-string-drops-later-calls](stop-string-drops-later-calls.md): A line break as a stop string dropped Gemma's second call.
- [stop-string-lets-the-model-run-on](stop-string-lets-the-model-run-on.md): With tools, a stop string did not stop the model, which ran on until the context was full.
- [stop-string-turns-a-call-into-content](stop-string-turns-a-call-into-content.md): A stop string in a call's arguments turned that call into content.
- [stopped-and-trimmed-changes-version](stopped-and-trimmed-changes-version.md): A conversation changed version if its reply was stopped and its history was then trimmed.
- [stopped-donors-folder-is-emptied-by-another-chatter](stopped-donors-folder-is-emptied-by-another-chatter.md): A chatter deleted the copies of a stopped donor whose folder it shared.
- [stopped-donors-folder-is-emptied-by-another-donor](stopped-donors-folder-is-emptied-by-another-donor.md): A donor deleted the copies of a stopped donor whose folder it shared.
- [stopped-move-has-evicted-the-header](stopped-move-has-evicted-the-header.md): `export --move` evicted the model's own header.
- [stopped-reply-dispels-doubt](stopped-reply-dispels-doubt.md): After a private restart, an old conversation went to a new version that had begun a reply alike and been stopped.
- [stopped-response-is-not-found](stopped-response-is-not-found.md): Going on at once from a stopped response sometimes got 404.
- [stopped-response-is-unknown](stopped-response-is-unknown.md): After the user stopped a reply, every later turn that referred to it got a 404.
- [stopped-response-names-no-version](stopped-response-names-no-version.md): After a wait for weights, a `/v1/responses` stream that broke off never named its version.
- [stopped-retry-erases-the-reply](stopped-retry-erases-the-reply.md): A `/retry` that was stopped while reasoning erased the earlier reply.
- [stopped-retry-unmarks-a-broken-reply](stopped-retry-unmarks-a-broken-reply.md): After Retry and Stop, the page showed a broken reply with no mark, and dropped the new words.
- [stopped-web-pull-loses-what-arrived](stopped-web-pull-loses-what-arrived.md): Stopping a download from a web server lost what had come of the unfinished slices.
- [storm-270331-leaves-three-slices-short](storm-270331-leaves-three-slices-short.md): In one long storm with nobody enrolled, three slices stayed at two copies.
- [storm-discards-before-its-timed-trials](storm-discards-before-its-timed-trials.md): The storm ran `discard` before all its timed trials, and never checked a retired version's last copies.
- [storm-ends-before-an-attack-has-hit](storm-ends-before-an-attack-has-hit.md): A storm failed because its only attack on manifests came while a tracker was down.
- [stranger-makes-share-upload](stranger-makes-share-upload.md): A stranger could make a `share` upload six times what it sent.
- [stranger-on-trial-holds-up-leave](stranger-on-trial-holds-up-leave.md): A stranger who never finishes its trial can keep `leave` waiting while chats use the leaver.
- [stranger-witnesses-a-retired-models-deletion](stranger-witnesses-a-retired-models-deletion.md): Where nobody was enrolled, a withdrawn or replaced model could make way on a stranger's word.
- [stranger-witnesses-an-owners-deletion](stranger-witnesses-an-owners-deletion.md): Where nobody was enrolled and the seed was away, `leave` or a lower `disk` could delete a last copy on a stranger's word.
- [stray-quote-turns-a-broken-call-into-content](stray-quote-turns-a-broken-call-into-content.md): A stray quotation mark made a broken call come as content.
- [streamed-blocks-change-a-reply](streamed-blocks-change-a-reply.md): A streamed Anthropic reply of text, thinking and more text came back changed.
- [streamed-thinking-has-no-signature](streamed-thinking-has-no-signature.md): Clients of Anthropic's streams lost the model's reasoning.
- [strict-tool-fails-valid-call](strict-tool-fails-valid-call.md): A strict tool's call failed although pydantic or zod, which wrote its schema, accept it.
- [string-argument-still-becomes-number](string-argument-still-becomes-number.md): A string still arrived as a number under five kinds of schema.
- [stuck-slices-hold-up-repairs](stuck-slices-hold-up-repairs.md): A model that did not fit kept repairs out of the room that was reserved for them.
- [suddenly-slow-holder-delivers-nothing](suddenly-slow-holder-delivers-nothing.md): A chat failed when the path from its only holder had just become much slower.
- [sudo-donate-overwrites-through-a-link](sudo-donate-overwrites-through-a-link.md): Root's `donate` overwrote any file to which the data folder's owner had made a link.
- [sudo-join-locks-serve-out](sudo-join-locks-serve-out.md): `sudo kestrel join` or `run` in a stopped service's folder left `chatter/` to root.
- [sudo-leaves-unreadable-files](sudo-leaves-unreadable-files.md): `config` and `rotate-key` under `sudo` left files that the service's user could not read.
- [sudo-locks-the-service-out](sudo-locks-the-service-out.md): After `sudo kestrel config` or `sudo kestrel rotate-key`, the packaged service never started again.
- [sudo-move-on-a-linked-drive-hides-the-model](sudo-move-on-a-linked-drive-hides-the-model.md): After root's pull or move onto a linked drive, the service could not run the model.
- [sudo-move-puts-a-model-out-of-reach](sudo-move-puts-a-model-out-of-reach.md): Root's `export --move` could put a model where the data folder's owner cannot read it.
- [sudo-run-appends-through-a-link](sudo-run-appends-through-a-link.md): Under `sudo`, a conversation appended its messages to any file that `history` was a link to.
- [sudo-run-takes-the-history](sudo-run-takes-the-history.md): A conversation under `sudo` left the data folder's owner without a history.
- [suspect-is-hidden-although-it-is-the-only-holder](suspect-is-hidden-although-it-is-the-only-holder.md): A tracker named no holder of a slice that only a suspect had.
- [synthetic-model-ignores-penalties](synthetic-model-ignores-penalties.md): A synthetic model ignored `logit_bias`, the penalties and a `top_k` of 1.
- [synthetic-model-ignores-samplers](synthetic-model-ignores-samplers.md): A synthetic model accepted `top_p` and a writer's `name`, and ignored them.
- [tabs-use-up-connections](tabs-use-up-connections.md): With three tabs waiting for replies, the page did not load in a fourth.
- [tcp-session-cuts-long-upload](tcp-session-cuts-long-upload.md): A peer on TCP hung up on its tracker in the middle of a long upload.
- [template-completes-a-control-token](template-completes-a-control-token.md): A template could turn a message's text into a control token, and a break could reach the model.
- [template-constructs-change-the-prompt](template-constructs-change-the-prompt.md): Nine ordinary constructs of Jinja silently gave another prompt than in Python.
- [template-is-told-of-null-tools](template-is-told-of-null-tools.md): With templates like OLMo 3's, a plain chat's system message got `<functions>null</functions>`.
- [template-leaves-out-the-question](template-leaves-out-the-question.md): With some chat templates the model never saw the question, and its answer got status 200.
- [template-loses-white-space](template-loses-white-space.md): Chat templates lost white space.
- [template-prints-lists-without-escapes](template-prints-lists-without-escapes.md): Qwen3-Coder's prompt differed from its publisher's for a nested schema.
- [template-that-asks-for-pad-token-is-refused](template-that-asks-for-pad-token-is-refused.md): A template that only asked `pad_token is defined` was refused.
- [terminal-escapes](terminal-escapes.md): A tracker or an operator could send escapes to a volunteer's terminal.
- [text-beside-a-call-is-dropped](text-beside-a-call-is-dropped.md): gpt-oss was not shown the text beside an earlier call, nor an enum's null.
- [thief-revives-removed-tracker](thief-revives-removed-tracker.md): A thief of the signing key could make `rotate-key --stolen` list a removed tracker again.
- [think-tag-cuts-earlier-reply](think-tag-cuts-earlier-reply.md): An earlier reply that mentioned `</think>` lost all that came before the tag.
- [three-more-quotations-make-the-call](three-more-quotations-make-the-call.md): A quoted call was made if its quotation began with a possessive, two digits, or a fence amid a line.
- [throttled-udp-fails-a-chat-behind-nat](throttled-udp-fails-a-chat-behind-nat.md): Throttled UDP failed a chat whose only holder was behind NAT.
- [throttled-udp-fails-chat-though-tcp-works](throttled-udp-fails-chat-though-tcp-works.md): A chat failed on a network that throttles UDP, although TCP ran at full speed.
- [tie-between-versions-changes-version](tie-between-versions-changes-version.md): A trimmed conversation changed version if another had begun with its first exchange.
- [tight-swarm-gets-no-dialable-copy](tight-swarm-gets-no-dialable-copy.md): On nearly full disks, where nobody is enrolled, a slice may get no copy on a donor that can be dialled.
- [tiny-temperature-gives-nonsense](tiny-temperature-gives-nonsense.md): A temperature of 1e-45 gave nonsense, with status 200.
- [tool-named-think-is-garbled](tool-named-think-is-garbled.md): A tool named `think` reaches the model with stray bytes before its name.
- [tool-runner-refused](tool-runner-refused.md): The agent loop of Anthropic's package failed at its first request.
- [top-p-zero-is-no-limit](top-p-zero-is-no-limit.md): `run --top-p 0` sampled from every token.
- [tracker-relays-with-no-limit](tracker-relays-with-no-limit.md): A tracker relayed as fast as it could, and not at 50 Mbit/s.
- [tracker-takes-a-donors-only-connection](tracker-takes-a-donors-only-connection.md): A donor with a very low `max-connections` counted as a copy, but refused every peer.
- [trimmed-cache-shows-an-offline-chat](trimmed-cache-shows-an-offline-chat.md): A cache that was trimmed during an offline reply showed the prompt.
- [turning-reasoning-on-lowers-it](turning-reasoning-on-lowers-it.md): Turning reasoning on lowered its level, and a level undid turning it off.
- [two-attacks-reach-their-bar](two-attacks-reach-their-bar.md): Members who claimed to be late slowed a chat more than an honest crowd does.
- [two-cut-replies-outvote-a-whole-one](two-cut-replies-outvote-a-whole-one.md): Two cut replies handed a trimmed conversation to another version.
- [two-exports-take-the-headroom](two-exports-take-the-headroom.md): Two exports, or an export and a download, could take the headroom.
- [two-noncharacters-are-changed](two-noncharacters-are-changed.md): A model's U+FDD2 came as U+FFFD, and a user's U+FDD1 never reached the model.
- [two-quoted-plurals-fail-a-meant-call](two-quoted-plurals-fail-a-meant-call.md): A quoted plural on each side of a meant call failed the reply.
- [two-wrong-answers-return-to-the-mirror](two-wrong-answers-return-to-the-mirror.md): Two wrong answers at once turned a node back to the mirror that sent them.
- [typed-tab-is-dropped](typed-tab-is-dropped.md): The line editor dropped a typed Tab.
- [unanswered-eviction-stays-open](unanswered-eviction-stays-open.md): An order to evict a slice that the donor was still busy with kept its place for ten minutes.
- [unasked-reasoning-reaches-content](unasked-reasoning-reaches-content.md): Reasoning came as content, and a drafted call was made, if the request had turned reasoning off.
- [unbroken-line-swallows-next](unbroken-line-swallows-next.md): A Qwen3.5 argument swallowed the next, if both tags followed its value on one line.
- [unclean-path-counts-as-chat](unclean-path-counts-as-chat.md): A path with an escaped `..` counted as a chat API, though the router sent it elsewhere.
- [unclosed-reasoning-is-an-empty-success](unclosed-reasoning-is-an-empty-success.md): `run` wrote nothing and succeeded if the model ended within its reasoning.
- [uncounted-copies-displace-withdrawn-model](uncounted-copies-displace-withdrawn-model.md): Donors that were not enrolled deleted a withdrawn model's last copies to make spare copies.
- [unenrolling-a-renewed-name-takes-its-old-key](unenrolling-a-renewed-name-takes-its-old-key.md): `enrol --remove NAME` took the old key of a name that had been used again.
- [unenrolling-lets-a-revoked-donor-back](unenrolling-lets-a-revoked-donor-back.md): `enrol --remove` on a revoked donor let it back in.
- [unfinished-move-cannot-be-taken-back](unfinished-move-cannot-be-taken-back.md): A move that could never finish emptied the cache into a file that no command took back.
- [unfinished-slice-keeps-a-chatter-private](unfinished-slice-keeps-a-chatter-private.md): A slice that an ordinary chat left unfinished kept a chatter private.
- [unfollowed-tracker-never-evicts](unfollowed-tracker-never-evicts.md): Behind a first tracker that ordered nothing, repair on full disks waited for room.
- [unlisted-tracker-moves-the-seed](unlisted-tracker-moves-the-seed.md): With the tracker's key lost, `host` moved to the default ports and did not say what to do.
- [unopened-reasoning-passes-as-content](unopened-reasoning-passes-as-content.md): Reasoning that the model had not opened came as content, with its closing tag.
- [unopened-reasoning-still-passes](unopened-reasoning-still-passes.md): Reasoning that was never opened still came as content if it ended with a bracket or a formula.
- [unreadable-catalogue-runs-old-version](unreadable-catalogue-runs-old-version.md): With the catalogue missing or unreadable, a replaced version answered offline.
- [unreadable-catalogue-taken-for-none](unreadable-catalogue-taken-for-none.md): A catalogue that could not be read at a start was taken to be absent.
- [unreadable-part-deleted](unreadable-part-deleted.md): An unfinished slice that could not be opened at a start was deleted.
- [unreadable-record-changes-version](unreadable-record-changes-version.md): One unreadable file of fingerprints hid all the others, and conversations changed version.
- [unreadable-record-fails-other-models](unreadable-record-fails-other-models.md): One unreadable file of fingerprints failed requests for every other model.
- [unseen-donors-folder-is-emptied-by-another-donor](unseen-donors-folder-is-emptied-by-another-donor.md): A donor deleted the copies of a stopped donor that shared its folder of slices from out of its sight.
- [unserved-model-freezes-retired-room](unserved-model-freezes-retired-room.md): While a listed model's manifest could not be had, no retired copy made way, so repair and lowered caps waited for the seed.
- [unserved-version-freezes-retired-room](unserved-version-freezes-retired-room.md): A model that reused a withdrawn name while the seed was down still kept the old copies from making way.
- [unset-misses-the-first-line](unset-misses-the-first-line.md): `config --unset` changed nothing if the file began with a byte order mark.
- [unwritable-count-forgets-the-monthly-cap](unwritable-count-forgets-the-monthly-cap.md): On a full disk where the count of traffic could not be written over, each command forgot its traffic.
- [upgrade-before-catch-up-readmits-a-donor](upgrade-before-catch-up-readmits-a-donor.md): An upgrade between a restore and `catch-up` let a revoked donor back in.
- [upgrade-changes-a-conversations-version](upgrade-changes-a-conversations-version.md): After an upgrade from 55b2be3, a conversation went on with another version.
- [upgrade-drops-packaged-invite](upgrade-drops-packaged-invite.md): After the upgrade, a packaged donor dropped the working invite in its defaults for an old one that `join` had saved.
- [upgrade-locks-guests-out](upgrade-locks-guests-out.md): After an upgrade, a model that only other users had fetched shut them out of the rest.
- [upgrade-offers-moved-private-weights](upgrade-offers-moved-private-weights.md): After an upgrade, an unfinished move's private weights were offered.
- [upgrade-ties-the-page-to-one-model](upgrade-ties-the-page-to-one-model.md): After the upgrade, a packaged service's page was refused every model but the last one used.
- [upgraded-donor-on-its-own-drive-does-not-start](upgraded-donor-on-its-own-drive-does-not-start.md): An upgraded donor whose `disk` exceeded its own drive did not start.
- [upgraded-donors-stop-repair](upgraded-donors-stop-repair.md): When donors upgraded before their tracker, repair stopped for good.
- [upgraded-tracker-changes-swarm](upgraded-tracker-changes-swarm.md): After an upgrade, a tracker on a machine that had once run `init` served that swarm in place of the one that it had joined.
- [upload-bursts-past-its-cap](upload-bursts-past-its-cap.md): Uploads to many networks left in bursts, far above `max-upload`.
- [upnp-drops-the-new-links-port](upnp-drops-the-new-links-port.md): `share` gave up the port of the link that it had just printed, once the old link's port was free.
- [upnp-idle-service-hides-the-router](upnp-idle-service-hides-the-router.md): A router's idle UPnP service hid the one that works.
- [upnp-link-changes-at-each-start](upnp-link-changes-at-each-start.md): `share` moved to a random public port at each start, or after one refused renewal.
- [upnp-one-refusal-moves-the-port](upnp-one-refusal-moves-the-port.md): One refused renewal moved `share` to a random port.
- [value-takes-in-the-next-call](value-takes-in-the-next-call.md): A Qwen3.5 or GLM argument took in the next call.
- [very-slow-holders-deliver-nothing](very-slow-holders-deliver-nothing.md): A chat got nothing from holders whose uplinks were very slow, or had just become slow.
- [volunteers-mirror-unused](volunteers-mirror-unused.md): A volunteer who set `HF_ENDPOINT` did not use that mirror.
- [volunteers-port-moves-the-host](volunteers-port-moves-the-host.md): `config listen` for a donor overwrote the port in a running host's own settings file.
- [waiting-release-undoes-a-later-change](waiting-release-undoes-a-later-change.md): A waiting `release --when-ready` undid a later `publish` or `withdraw`.
- [waiting-run-ignores-pause](waiting-run-ignores-pause.md): A `run` that waited for piped input ignored a pause that was saved meanwhile.
- [waiting-seed-signs-a-stolen-key-back-in](waiting-seed-signs-a-stolen-key-back-in.md): A waiting seed signed back in a key that `--stolen-folder` had just replaced.
- [web-address-dropped-while-seed-is-down](web-address-dropped-while-seed-is-down.md): While the seed was down, a model lost its web address to a local copy that nobody could serve.
- [web-backoff-outlasts-patience](web-backoff-outlasts-patience.md): After a web server had answered 503 for 45 s, a chat failed although the server was back.
- [web-overhead-escapes-the-caps](web-overhead-escapes-the-caps.md): Handshakes with a web server, and answers that were not read, escaped `max-download` and `monthly-cap`.
- [web-search-is-ignored](web-search-is-ignored.md): `web_search_options: {}` was accepted and ignored.
- [week-deletes-a-replaced-versions-last-copies](week-deletes-a-replaced-versions-last-copies.md): A week after `publish`, donors with ample room deleted every copy of the earlier version.
- [wiped-chatter-calls-a-current-version-unpublished](wiped-chatter-calls-a-current-version-unpublished.md): During a short outage, a chatter with an empty or old disk says that the current version is no longer published.
- [withdrawal-in-a-pause-is-not-sent](withdrawal-in-a-pause-is-not-sent.md): A withdrawal did not reach a second tracker while the seed was paused.
- [withdrawal-revives-replaced-version](withdrawal-revives-replaced-version.md): After a withdrawal, a version that had been replaced answered to the bare name.
- [withdrawn-copies-block-later-leavers](withdrawn-copies-block-later-leavers.md): After a withdrawal, `leave` found no other copy of slices that running donors held.
- [withdrawn-model-displaced-beside-free-room](withdrawn-model-displaced-beside-free-room.md): A new model's copies deleted a withdrawn model, although other donors had room for them ten times over.
- [withdrawn-version-is-fetched-again](withdrawn-version-is-fetched-again.md): A withdrawn version was fetched again once its name had been given to other weights.
- [withheld-room-ignores-a-returned-web-server](withheld-room-ignores-a-returned-web-server.md): Retired room stayed withheld for up to ten minutes after its web server had come back.
- [withheld-room-outlasts-a-web-servers-lies](withheld-room-outlasts-a-web-servers-lies.md): Retired room stayed withheld long after a web server had stopped sending wrong bytes.
- [witness-proves-an-unsynced-file](witness-proves-an-unsynced-file.md): A seed or a donor was a witness with a file that a power cut would have lost.
- [witnesses-slow-a-lowered-cap](witnesses-slow-a-lowered-cap.md): A lowered `disk` took over a minute if over a thousand slices rested on a few donors.
- [woken-donor-deletes-on-old-evidence](woken-donor-deletes-on-old-evidence.md): A donor that woke from a pause went on deleting on old evidence.
- [woken-node-confirms-a-replaced-version](woken-node-confirms-a-replaced-version.md): After a pause, `serve` started new conversations on a replaced version, and called it confirmed.
- [word-between-bars-becomes-a-token](word-between-bars-becomes-a-token.md): A plain word became a control token if the template put it between `<|` and `|>`.
- [wrong-clock-skips-the-week](wrong-clock-skips-the-week.md): A wrong clock could make a donor delete a withdrawn model at once.
- [wrong-clock-stretches-retry-after](wrong-clock-stretches-retry-after.md): On a machine whose clock was behind, a two-second `Retry-After` shut the web server out for an hour.
- [xhigh-effort-is-taken-for-max](xhigh-effort-is-taken-for-max.md): A request for `xhigh` reasoning got `max`, although the model has both.
- [zero-limit-means-no-limit](zero-limit-means-no-limit.md): `config max-upload 0` lifted the limit, where its owner wanted no uploads.
- [257th-model-freezes-older-members](257th-model-freezes-older-members.md): A 257th model made older members answer with replaced versions, and serve banned machines.
- [abandoned-request-keeps-a-core-busy](abandoned-request-keeps-a-core-busy.md): A request with very many pictures kept a core busy long after its client had left.
- [another-preset-changes-a-reply](another-preset-changes-a-reply.md): A preset that nobody used overrode `--context`, and changed the model's replies.
- [api-key-is-readable-on-a-drive-without-permissions](api-key-is-readable-on-a-drive-without-permissions.md): On exFAT or a share, any user could read the API key.
- [arrows-cannot-reach-an-imported-branch](arrows-cannot-reach-an-imported-branch.md): The arrows could not reach an imported branch.
- [assistants-picture-is-shown-as-its-hash](assistants-picture-is-shown-as-its-hash.md): A picture in an assistant's item reached the model as its hash.
- [background-pull-leaves-out-the-projector](background-pull-leaves-out-the-projector.md): A model that was pulled in the background could not see pictures offline.
- [background-run-freezes-and-locks-the-folder](background-run-freezes-and-locks-the-folder.md): `kestrel run … &` froze after its reply, and locked the data folder.
- [bmp-with-no-alpha-is-seen-as-white](bmp-with-no-alpha-is-seen-as-white.md): Some BMP files reached the model all white.
- [call-in-closed-quotation-marks-is-made](call-in-closed-quotation-marks-is-made.md): A call that the model only quoted was made, even within closed quotation marks.
- [calls-and-reasoning-come-as-content](calls-and-reasoning-come-as-content.md): A call or reasoning that a real token marked reached the client as the answer.
- [catch-up-drops-a-replacement-for-a-republished-model](catch-up-drops-a-replacement-for-a-republished-model.md): `catch-up` undid a replacement, because the swarm had only published the old file again.
- [catch-up-drops-a-version-that-the-swarm-staged-again](catch-up-drops-a-version-that-the-swarm-staged-again.md): `catch-up` cancelled a version that both sides had staged.
- [changed-projector-keeps-the-version](changed-projector-keeps-the-version.md): Under `serve --file`, a replaced projector answered under the old version.
- [chats-use-their-patience-in-turn](chats-use-their-patience-in-turn.md): With no source and a small cache, chats failed one after another.
- [chmod-ends-a-served-file](chmod-ends-a-served-file.md): Under `serve --file`, `chmod` or a hard link failed every chat until a restart.
- [chosen-model-stays-at-one-copy](chosen-model-stays-at-one-copy.md): A model that donors had chosen with `--only` stayed at one copy, beside their empty disks.
- [clearing-an-old-result-clears-the-newest](clearing-an-old-result-clears-the-newest.md): `context_management` cleared the results that it was told to keep, if calls repeated an id.
- [completed-code-runs-into-another-file](completed-code-runs-into-another-file.md): With StarCoder2 or CodeGemma, a code completion went on into an invented second file.
- [completions-give-a-token-anothers-probability](completions-give-a-token-anothers-probability.md): `/v1/completions` listed part of a character with another token's probability.
- [copied-site-address-cannot-be-joined](copied-site-address-cannot-be-joined.md): A swarm's address, as copied from the browser, was called a bad invite.
- [copy-hangs-if-its-drive-stops-at-the-end](copy-hangs-if-its-drive-stops-at-the-end.md): `import --copy` hung if the file's drive stopped answering as the copy ended.
- [crowd-behind-nat-chokes-a-slow-host](crowd-behind-nat-chokes-a-slow-host.md): A crowd behind NAT choked a slow host, and nearly every chat failed.
- [cut-off-second-site-confirms-a-replaced-version](cut-off-second-site-confirms-a-replaced-version.md): A second seed let a cut-off tracker confirm a replaced version.
- [demo-deletes-a-users-file](demo-deletes-a-users-file.md): A second `demo --dir` deleted what the user had put in the first one's folders.
- [discard-deletes-a-version-that-the-advice-left-out](discard-deletes-a-version-that-the-advice-left-out.md): The advised `discard` deleted a model that the advice had left out.
- [dismissal-in-a-restored-folder-is-undone](dismissal-in-a-restored-folder-is-undone.md): `catch-up` gave a dismissed publisher her right back.
- [dismissed-publisher-goes-on-publishing](dismissed-publisher-goes-on-publishing.md): `invite alice --publishes ''` succeeded, and Alice then replaced a model.
- [donor-without-its-drive-stores-and-counts-copies](donor-without-its-drive-stores-and-counts-copies.md): A donor whose drive was not mounted stored relayed slices in the bare mount point.
- [donors-delete-every-copy-of-a-replaced-version](donors-delete-every-copy-of-a-replaced-version.md): Donors deleted every copy of a replaced version, and nothing said that its file was now the only one.
- [dry-run-hides-a-batch-invites-leave-to-publish](dry-run-hides-a-batch-invites-leave-to-publish.md): `catch-up --dry-run` showed nothing of a thief's new publisher.
- [earlier-discard-covers-a-version-retired-again](earlier-discard-covers-a-version-retired-again.md): An earlier discard kept a version that was retired again from being repaired.
- [emptied-mirror-stays-empty-without-a-tracker](emptied-mirror-stays-empty-without-a-tracker.md): While no tracker answered, a mirror took none of its own model's lost copies.
- [empty-schema-and-guessed-fields-are-ignored](empty-schema-and-guessed-fields-are-ignored.md): Settings of other servers were ignored if they were empty, or their names had "cache".
- [enrol-present-lets-a-stranger-delete-real-copies](enrol-present-lets-a-stranger-delete-real-copies.md): `enrol --present` trusted a stranger unasked.
- [enrolled-successor-has-no-public-invite](enrolled-successor-has-no-public-invite.md): A successor who was an enrolled donor could not offer the public invite.
- [enrolled-swarm-repairs-nothing-without-a-tracker](enrolled-swarm-repairs-nothing-without-a-tracker.md): In an enrolled swarm, the roll call replaced no lost copy.
- [enrolling-a-list-again-shuts-out-older-programs](enrolling-a-list-again-shuts-out-older-programs.md): Enrolling a list of 130 again made every later invite useless to older programs.
- [export-overwrites-a-model-that-another-folder-serves](export-overwrites-a-model-that-another-folder-serves.md): `export` wrote over a model's only file, which another data folder was using.
- [export-overwrites-a-moved-model-on-exfat](export-overwrites-a-moved-model-on-exfat.md): On exFAT through FUSE, `export` destroyed a moved model's only copy.
- [export-replaces-a-new-model-at-a-published-path](export-replaces-a-new-model-at-a-published-path.md): `export` replaced another model, if this one had once been published from that path.
- [export-to-a-new-folder-or-link-writes-elsewhere](export-to-a-new-folder-or-link-writes-elsewhere.md): `export` replaced a symbolic link, and took `new/` for a file's name.
- [few-small-pictures-take-gigabytes](few-small-pictures-take-gigabytes.md): A dozen requests of 8 kB, each with one picture, made `serve` run out of memory.
- [first-punch-blocks-the-one-that-would-work](first-punch-blocks-the-one-that-would-work.md): A new `run` behind a symmetric NAT could not use a birthday punch for its first 40 s.
- [force-keeps-its-own-damaged-files](force-keeps-its-own-damaged-files.md): A donor that was forced during its check deleted sound last copies, and kept damaged files.
- [force-overlooks-a-leaving-donors-copies](force-overlooks-a-leaving-donors-copies.md): `--force` deleted last copies, and kept slices that a leaving donor still had.
- [force-overlooks-a-suspects-copies](force-overlooks-a-suspects-copies.md): `--force` deleted last copies, and kept slices that a donor with a little rot had too.
- [force-with-a-frozen-tracker-gives-up-the-current-model](force-with-a-frozen-tracker-gives-up-the-current-model.md): With the tracker frozen, `--force` deleted the current model's only donated copies, and kept spare withdrawn ones.
- [force-without-a-tracker-knows-no-other-donor](force-without-a-tracker-knows-no-other-donor.md): With no tracker, donors that were forced in turn lost a quarter of a model that fitted.
- [forced-shrink-does-nothing-beside-the-uploader](forced-shrink-does-nothing-beside-the-uploader.md): After a chat, `config disk SIZE --force` succeeded and freed nothing.
- [full-disk-lets-a-fileless-replacement-out](full-disk-lets-a-fileless-replacement-out.md): On a full disk, the seed announced a replacement that nobody had.
- [garbled-count-lets-publish-pass-the-monthly-cap](garbled-count-lets-publish-pass-the-monthly-cap.md): With a garbled count, `publish URL` downloaded past the monthly cap.
- [gemma-is-not-shown-its-words-beside-a-call](gemma-is-not-shown-its-words-beside-a-call.md): With Gemma 4's first template, the assistant's own words vanished from its prompt.
- [gemma3n-cannot-see-in-a-swarm](gemma3n-cannot-see-in-a-swarm.md): Gemma 3n answered pictures from its files, but never from a swarm.
- [going-back-leaves-the-operator-unable-to-sign](going-back-leaves-the-operator-unable-to-sign.md): An operator who went back to an older program by the guide could no longer sign.
- [gpt-oss-is-not-shown-a-tools-parameters](gpt-oss-is-not-shown-a-tools-parameters.md): gpt-oss and Qwen3-Coder were not shown much of a tool's parameters.
- [gpu-is-used-unchecked](gpu-is-used-unchecked.md): A GPU was used by default, although its guard against absent experts had never been checked on it.
- [hard-linked-backup-locks-publishers-out](hard-linked-backup-locks-publishers-out.md): A backup with hard links made `host` refuse every publisher.
- [jina-code-embedder-cannot-be-published](jina-code-embedder-cannot-be-published.md): Jina's embedder for code ran from a file, but could not be published.
- [join-beyond-the-limit-of-bans-cannot-be-signed](join-beyond-the-limit-of-bans-cannot-be-signed.md): A join with over 1,024 bans could not be signed.
- [keep-release-takes-the-release-back](keep-release-takes-the-release-back.md): `catch-up --keep-release` succeeded, and took the release back.
- [kept-model-cannot-see-offline-after-a-replacement](kept-model-cannot-see-offline-after-a-replacement.md): A kept model lost its sight offline once the operator published a new version.
- [kept-model-goes-with-an-imported-file](kept-model-goes-with-an-imported-file.md): A model that `list` called kept went with an imported file.
- [kept-model-stops-seeing-offline](kept-model-stops-seeing-offline.md): After a replacement, pictures failed offline although the kept model and projector were complete.
- [kept-reasoning-is-refused](kept-reasoning-is-refused.md): A client that asked to keep earlier reasoning got 400.
- [killed-catch-up-blocks-the-answer-to-a-theft](killed-catch-up-blocks-the-answer-to-a-theft.md): After a killed `catch-up`, `rotate-key --stolen` refused for good.
- [killed-export-hangs-every-later-chat](killed-export-hangs-every-later-chat.md): After a killed export, a drive that did not answer hung every later command.
- [killed-follow-makes-a-thiefs-model-genuine](killed-follow-makes-a-thiefs-model-genuine.md): After `host` was killed while following a thief, `rotate-key --stolen` signed the thief's model as genuine.
- [killed-release-locks-publishers-out](killed-release-locks-publishers-out.md): After one killed command, `host` refused every publisher as if it had been restored.
- [korean-words-lose-their-vowels-in-embeddings](korean-words-lose-their-vowels-in-embeddings.md): Unrelated Korean words got the very same embedding.
- [lack-of-descriptors-opens-the-own-network](lack-of-descriptors-opens-the-own-network.md): A node that was short of descriptors sent a web request into its own network.
- [last-release-destroys-a-donors-key-on-exfat](last-release-destroys-a-donors-key-on-exfat.md): One start of the previous release destroyed a donor's identity on exFAT.
- [last-release-evicts-a-kept-model](last-release-evicts-a-kept-model.md): One chat with the previous release evicted a kept model.
- [late-drive-is-filled-beyond-the-cap](late-drive-is-filled-beyond-the-cap.md): A drive that was mounted just after the donor started was filled beyond `disk`.
- [late-stolen-keeps-the-thiefs-revocations](late-stolen-keeps-the-thiefs-revocations.md): A theft that was answered after a week left the thief's revocations in force.
- [late-witness-is-taken-for-silent](late-witness-is-taken-for-silent.md): A witness that was only late was not asked again for a minute.
- [later-tool-replaces-its-namesake](later-tool-replaces-its-namesake.md): Of two different tools with one name, the first was dropped in silence.
- [leave-removes-the-link-to-the-donated-drive](leave-removes-the-link-to-the-donated-drive.md): `leave` deleted the owner's link to a drive, so the next donation filled the wrong disk.
- [leave-takes-a-sample-for-a-whole-import](leave-takes-a-sample-for-a-whole-import.md): `leave` thanked a donor whose imported file had a web model's only sound copy.
- [llamas-other-forms-of-a-call-fail](llamas-other-forms-of-a-call-fail.md): A reply that was nothing but one of Llama's usual calls failed.
- [lone-tracker-confirms-when-donors-wake-beyond-the-cut](lone-tracker-confirms-when-donors-wake-beyond-the-cut.md): A lone tracker confirmed a replaced version when donors woke beyond a cut.
- [long-enrolment-hides-donors-from-older-members](long-enrolment-hides-donors-from-older-members.md): After a list of 257 was enrolled, older members could fetch from none of those donors.
- [long-lists-of-unwanted-models-stall-the-tracker](long-lists-of-unwanted-models-stall-the-tracker.md): One network's lists of unwanted models slowed the tracker for everybody.
- [long-prompt-aborts-a-model-with-a-table-of-positions](long-prompt-aborts-a-model-with-a-table-of-positions.md): Under a large `--context`, a long prompt aborted llama.cpp with StarCoder or GPT-2.
- [long-text-is-embedded-by-its-end-alone](long-text-is-embedded-by-its-end-alone.md): Some embedders read only the last part of a long text.
- [lossy-webp-is-seen-in-other-colours](lossy-webp-is-seen-in-other-colours.md): A lossy WebP reached the model washed out.
- [lost-library-strands-a-kept-model](lost-library-strands-a-kept-model.md): With its library lost, a kept model could be neither used nor deleted.
- [made-up-donors-fill-a-donors-memory](made-up-donors-fill-a-donors-memory.md): While no tracker answered, one network made a donor grow to 750 MB.
- [manifests-pass-max-download](manifests-pass-max-download.md): A new donor downloaded manifests at ten times its `max-download`.
- [markdown-still-changes-numbers](markdown-still-changes-numbers.md): Markdown changed numbers and formulas.
- [mended-web-server-is-not-asked-in-time](mended-web-server-is-not-asked-in-time.md): A chat failed although its web server had been fixed before it began.
- [message-sent-again-loses-its-picture](message-sent-again-loses-its-picture.md): In a terminal, a question that was sent again was answered without its picture.
- [minimax-may-not-mention-its-list-of-tools](minimax-may-not-mention-its-list-of-tools.md): With MiniMax M2, a reply failed if it spelled `<tools>` or `</tool>`.
- [minimax-reply-loses-its-root-element](minimax-reply-loses-its-root-element.md): With MiniMax M2, an XML answer lost its root element `<response>`.
- [misread-key-is-overwritten](misread-key-is-overwritten.md): One misreading of a donor's key destroyed it.
- [missing-projector-sends-a-picture-to-a-blind-version](missing-projector-sends-a-picture-to-a-blind-version.md): With its projector out of reach, a picture went to a replaced version that cannot see.
- [mistral-is-not-shown-its-tools](mistral-is-not-shown-its-tools.md): Mistral's newest models were not shown their tools until a user had spoken.
- [model-of-many-parts-stops-older-donors](model-of-many-parts-stops-older-donors.md): One model of 1,025 parts stopped older donors from repairing any model.
- [no-reasoning-is-refused-by-a-model-that-always-reasons](no-reasoning-is-refused-by-a-model-that-always-reasons.md): Turning reasoning off was a 400 with Qwen3.8 Max.
- [offline-invite-dials-donors](offline-invite-dials-donors.md): `kestrel invite` dialled donors although the machine was offline or paused.
- [old-conversation-cannot-see-pictures](old-conversation-cannot-see-pictures.md): A conversation of words could never see once its model was replaced.
- [older-engine-hides-the-releases-pictures](older-engine-hides-the-releases-pictures.md): After an upgrade to a release, pictures failed for whoever had installed the engine.
- [one-busy-file-keeps-a-donor-uncounted](one-busy-file-keeps-a-donor-uncounted.md): One file whose reading timed out kept all of a donor's sound files from counting.
- [one-enrolment-trusts-a-whole-batch-again](one-enrolment-trusts-a-whole-batch-again.md): Enrolling one donor in a restored folder made 300 unenrolled donors trusted again.
- [one-picture-holds-up-every-chat](one-picture-holds-up-every-chat.md): One photo held up every other chat with the model until it was encoded.
- [one-slow-taker-holds-up-a-leave](one-slow-taker-holds-up-a-leave.md): One slow taker of a retired version held up a `leave`.
- [only-donor-keeps-other-models](only-donor-keeps-other-models.md): A donor with `--only` filled up with models that its owner had left out.
- [only-leaves-out-a-models-projector](only-leaves-out-a-models-projector.md): `donate --only MODEL` kept none of its projector.
- [operators-page-stays-green](operators-page-stays-green.md): The operator's page stayed green beside a frozen host, and with every slice at risk.
- [other-command-withdraws-a-new-models-projector](other-command-withdraws-a-new-models-projector.md): A model was published blind if another command ended while it was being read.
- [other-file-keeps-the-version](other-file-keeps-the-version.md): Under `serve --file`, other weights of the same size and time answered under the old version.
- [overwritten-file-changes-a-reply](overwritten-file-changes-a-reply.md): Under `serve --file`, a reply went on with other weights if its file was overwritten.
- [padded-catalogue-blocks-the-answer-to-a-theft](padded-catalogue-blocks-the-answer-to-a-theft.md): A thief who padded the catalogue kept the swarm.
- [page-edit-box-loses-its-text](page-edit-box-loses-its-text.md): The Edit box lost its text and its cursor.
- [page-import-loses-and-splices](page-import-loses-and-splices.md): Import left out newer replies, spliced two histories into one, and reported what it had not done.
- [page-remove-deletes-an-unseen-version](page-remove-deletes-an-unseen-version.md): Remove deleted a kept version that the page had never shown.
- [page-retry-destroys-a-reply](page-retry-destroys-a-reply.md): Retry on the last turn destroyed a finished reply.
- [page-search-is-wrong](page-search-is-wrong.md): The page's search looked in pictures and in hidden attempts.
- [page-stores-attachments-again](page-stores-attachments-again.md): Each edit stored all attachments again.
- [passing-misread-deletes-a-kept-model](passing-misread-deletes-a-kept-model.md): One passing misread deleted part of a kept model for good.
- [paused-node-repeats-what-it-had-given-up](paused-node-repeats-what-it-had-given-up.md): A paused node sent TCP data for most of a minute.
- [picture-turn-does-not-repeat-offline](picture-turn-does-not-repeat-offline.md): A turn with a picture worked, but failed offline after a restart.
- [picture-waits-out-anothers-patience](picture-waits-out-anothers-patience.md): A request with a picture hung far beyond its patience while a terminal waited for the projector.
- [power-cut-makes-a-donor-leave-after-all](power-cut-makes-a-donor-leave-after-all.md): After a power cut, a donor whose owner had chosen to stay deleted all its copies.
- [preset-conversation-changes-model](preset-conversation-changes-model.md): A conversation through a preset silently went on with another model.
- [preset-is-dropped-for-a-tagged-model](preset-is-dropped-for-a-tagged-model.md): A preset was silently ignored when the model's name had a tag.
- [preset-overrules-the-context-flag](preset-overrules-the-context-flag.md): One preset's context overruled `--context` for every chat with its model.
- [preset-sets-the-context-of-another-model](preset-sets-the-context-of-another-model.md): A preset for `m` set the context of the other model `m:big`.
- [preset-yields-to-a-model-in-silence](preset-yields-to-a-model-in-silence.md): A preset was silently ignored once the swarm had a model of its name.
- [private-machine-preloads-and-shows-its-chats](private-machine-preloads-and-shows-its-chats.md): A private machine's `preload` showed a stranger's server which experts its chats had used.
- [private-publisher-breaks-its-model](private-publisher-breaks-its-model.md): A publisher's private machine left her model with no source.
- [private-publisher-replaces-a-model-with-nothing](private-publisher-replaces-a-model-with-nothing.md): A publisher who had once chatted in private replaced a model with one that nobody could fetch.
- [publish-counts-room-that-donors-keep-for-other-models](publish-counts-room-that-donors-keep-for-other-models.md): `publish` gave no warning when all the free room was on donors that left the new model out.
- [publish-gives-up-on-a-short-503-outage](publish-gives-up-on-a-short-503-outage.md): `publish URL` gave up after two minutes of an outage that was answered with 503.
- [publish-withdraws-an-old-conversations-projector](publish-withdraws-an-old-conversations-projector.md): Publishing any model ended old conversations that had a picture.
- [publisher-is-locked-out-after-a-move](publisher-is-locked-out-after-a-move.md): After a move, a publisher was told "no tracker answers".
- [publisher-withdraws-another-models-projector](publisher-withdraws-another-models-projector.md): A publisher of `seer-*` could blind the operator's `seer`.
- [publishers-changes-make-the-seed-forget-a-version](publishers-changes-make-the-seed-forget-a-version.md): A publisher's 256 replacements made the seed drop the operator's replaced version.
- [publishers-engine-name-fills-the-catalogue](publishers-engine-name-fills-the-catalogue.md): One staged manifest from a publisher kept older nodes from hearing of any ban.
- [publishers-facts-make-pull-keep-another-model](publishers-facts-make-pull-keep-another-model.md): `pull --all` of a publisher's small model also kept any model that she named.
- [publishers-fix-cancels-the-staged-version](publishers-fix-cancels-the-staged-version.md): A publisher's `publish` silently cancelled the staged version.
- [publishers-manifest-makes-every-donor-a-suspect](publishers-manifest-makes-every-donor-a-suspect.md): One staged manifest from a publisher stopped the repair of every model.
- [pull-after-staging-gets-the-earlier-version](pull-after-staging-gets-the-earlier-version.md): A pull just after `publish --staged` got the earlier staged version.
- [pull-never-fails-beside-chats](pull-never-fails-beside-chats.md): A pull that had no holder hung for as long as the machine chatted, and slowed those chats.
- [python-call-loses-its-line-breaks](python-call-loses-its-line-breaks.md): With LFM2.5, a tool got a text that the model never wrote.
- [ranked-document-writes-control-tokens](ranked-document-writes-control-tokens.md): A document that was being reranked could end the model's turn and write the next.
- [removed-successors-catch-up-damages-its-catalogue](removed-successors-catch-up-damages-its-catalogue.md): `catch-up` on a removed successor's server saved a catalogue that nothing could read.
- [removing-a-successor-discards-their-models](removing-a-successor-discards-their-models.md): Ending a takeover let donors delete the last copies of what the successor had published.
- [removing-a-successor-from-an-older-backup-does-nothing](removing-a-successor-from-an-older-backup-does-nothing.md): `successor --remove` ended nothing in a backup from before the appointment.
- [repair-crawls-behind-a-model-that-nobody-takes](repair-crawls-behind-a-model-that-nobody-takes.md): A repair took minutes if another model had nobody to take it.
- [repairs-make-forced-donors-lose-a-retired-version](repairs-make-forced-donors-lose-a-retired-version.md): Forced donors kept slices that the seed had, and lost three quarters of a withdrawn model.
- [replaced-conversation-cannot-see](replaced-conversation-cannot-see.md): After a replacement, a conversation's first picture failed with "unknown model".
- [replaced-version-answers-after-an-outage](replaced-version-answers-after-an-outage.md): For some seconds after the host returned, a replaced version answered as if it were current.
- [replacement-leaves-new-donors-idle-for-good](replacement-leaves-new-donors-idle-for-good.md): A replacement just after a new donor's first slice left that donor idle for good.
- [reranker-is-refused-for-its-chat-template](reranker-is-refused-for-its-chat-template.md): A reranker was refused because of a chat template that it never uses.
- [restarted-second-site-confirms-a-replaced-version](restarted-second-site-confirms-a-replaced-version.md): A cut-off second site confirmed a replaced version after its tracker restarted.
- [restarting-tracker-stops-all-repair](restarting-tracker-stops-all-repair.md): A tracker that restarted every 20 s stopped all repair, where a dead one did not.
- [restore-advice-blinds-a-model](restore-advice-blinds-a-model.md): After a restore, the advised command replaced a model with one that could not see.
- [restore-brings-back-an-old-licence](restore-brings-back-an-old-licence.md): After a restore, a model that was published again got the licence that the operator had corrected.
- [restored-folder-lets-a-chat-evict-a-kept-model](restored-folder-lets-a-chat-evict-a-kept-model.md): With the weights on their own drive, restoring the data folder let a chat evict a kept model.
- [restored-server-confirms-when-the-claimants-time-out](restored-server-confirms-when-the-claimants-time-out.md): A restored server confirmed a replaced version once the donors with the newer catalogue had timed out.
- [restored-server-confirms-while-the-catalogue-arrives](restored-server-confirms-while-the-catalogue-arrives.md): A restored server confirmed a replaced version while its donors were still sending the newer catalogue.
- [restored-server-never-hears-from-later-invites](restored-server-never-hears-from-later-invites.md): A restored server cut off the donors who brought the newer catalogue, and confirmed a replaced version.
- [result-has-its-long-numbers-rounded](result-has-its-long-numbers-rounded.md): A long id in a tool's result reached the model as another number.
- [result-loses-text-that-begins-with-data](result-loses-text-that-begins-with-data.md): A tool's result lost any text that began with "data:", and any member named `signature`.
- [resumed-publish-signs-the-file-of-an-old-redirect](resumed-publish-signs-the-file-of-an-old-redirect.md): A resumed `publish` signed a file that its address no longer led to.
- [retry-in-a-full-browser-destroys-the-stored-reply](retry-in-a-full-browser-destroys-the-stored-reply.md): Retry in a full browser still destroyed the stored reply.
- [revoked-publisher-erases-her-revocation](revoked-publisher-erases-her-revocation.md): After a rollback, a revoked publisher erased her revocation, a ban and a withdrawal.
- [revoked-publisher-vouches-for-a-rolled-back-server](revoked-publisher-vouches-for-a-rolled-back-server.md): A revoked publisher's own donors vouched for a rolled-back server.
- [rm-calls-a-former-swarms-kept-model-unknown](rm-calls-a-former-swarms-kept-model-unknown.md): A chat said to `rm` a kept model, and `rm` said that it was unknown.
- [rm-cannot-delete-a-version-staged-again](rm-cannot-delete-a-version-staged-again.md): No `rm` deleted a kept version that the operator had staged again.
- [roll-call-gives-proofs-past-the-ration](roll-call-gives-proofs-past-the-ration.md): Any member got thirty times its ration of proofs through the roll call.
- [roots-service-cannot-see-pictures](roots-service-cannot-see-pictures.md): In a service that ran as root, every picture failed.
- [run-link-forgets-wider-quiet-hours](run-link-forgets-wider-quiet-hours.md): `run LINK` did not save quiet hours that were stricter than the saved ones.
- [second-except-undoes-the-first](second-except-undoes-the-first.md): `--except a --except b` had a donor copy and serve `a`.
- [second-pull-is-refused-although-both-fit](second-pull-is-refused-although-both-fit.md): A second pull was now and then refused, although both fitted.
- [second-restore-of-an-old-backup-is-not-followed](second-restore-of-an-old-backup-is-not-followed.md): A server that had ever moved could not catch up from a backup that was over 256 changes old.
- [second-seed-locks-publishers-out](second-seed-locks-publishers-out.md): With a second seed, publishers were refused, or their change looked like a theft.
- [second-upgrade-does-not-keep-a-saved-model](second-upgrade-does-not-keep-a-saved-model.md): After going back and upgrading again, a saved model was not kept.
- [seed-with-a-new-key-stays-unlisted-after-catch-up](seed-with-a-new-key-stays-unlisted-after-catch-up.md): After `catch-up`, a seed that had lost its key served nothing.
- [seeing-model-is-blinded-in-silence](seeing-model-is-blinded-in-silence.md): A model that sees answered blind, with status 200, if the library for pictures was missing.
- [serve-donates-against-the-saved-choice](serve-donates-against-the-saved-choice.md): A `serve` that began to donate ignored the saved `only`, `except` and `mirror`.
- [serve-file-ignores-presets](serve-file-ignores-presets.md): `serve --file` silently ignored presets.
- [serve-file-overstates-an-embedders-context](serve-file-overstates-an-embedders-context.md): `serve --file` said that an embedder reads 8,192 tokens, and cut texts at 512.
- [serve-without-descriptors-does-not-stop](serve-without-descriptors-does-not-stop.md): `serve` ignored SIGTERM for minutes while it had no file descriptors.
- [server-that-moves-to-its-spare-confirms-nothing](server-that-moves-to-its-spare-confirms-nothing.md): A server that moved to its spare machine confirmed nothing.
- [share-page-tells-friends-to-run-the-projector](share-page-tells-friends-to-run-the-projector.md): The command on a share's page failed for every model that sees pictures.
- [short-stall-makes-publish-say-the-file-changed](short-stall-makes-publish-say-the-file-changed.md): After a short stall, `publish URL` said that an unchanged file had changed.
- [short-stall-moves-web-chats-to-a-broken-address](short-stall-moves-web-chats-to-a-broken-address.md): After a web server had stalled for 8 s, chats failed at its other, broken address.
- [slow-disk-lets-traffic-pass-the-monthly-cap](slow-disk-lets-traffic-pass-the-monthly-cap.md): A donor whose disk was slow to sync went on past its monthly cap.
- [slow-tracker-holds-up-every-ban](slow-tracker-holds-up-every-ban.md): A second tracker on a crawling link held up a ban for over a minute.
- [small-cache-cannot-show-a-picture](small-cache-cannot-show-a-picture.md): In a small cache, a picture failed with "no room on this disk".
- [small-cache-fails-every-picture](small-cache-fails-every-picture.md): A cache above the stated minimum failed every picture, and blamed the disk.
- [small-cache-is-accepted-beside-an-unfinished-pull](small-cache-is-accepted-beside-an-unfinished-pull.md): After a cancelled pull, a small `cache` was accepted, and then no chat worked.
- [small-request-takes-gigabytes](small-request-takes-gigabytes.md): One request of 1 MB made `serve` run out of memory.
- [spare-copies-of-a-chosen-model-block-a-repair](spare-copies-of-a-chosen-model-block-a-repair.md): A repair never came, because spare copies of a model that others had chosen would not make way.
- [staged-pull-leaves-out-the-projector](staged-pull-leaves-out-the-projector.md): `pull --all` of a staged version fetched no projector.
- [staged-version-waits-for-a-model-that-nobody-takes](staged-version-waits-for-a-model-that-nobody-takes.md): No staged version got a copy while too few donors wanted some other model.
- [stale-successor-confirms-a-withdrawn-model](stale-successor-confirms-a-withdrawn-model.md): A successor with two of five enrolled donors served a withdrawn model as confirmed.
- [stalled-questions-hold-up-a-leave](stalled-questions-hold-up-a-leave.md): One member that read no answers held up a trusted donor's `leave`.
- [status-never-asks-to-discard-a-superseded-version](status-never-asks-to-discard-a-superseded-version.md): A superseded staged version, or a thief's model, filled the donors, and nothing asked for `discard`.
- [stolen-goes-back-beyond-the-backup](stolen-goes-back-beyond-the-backup.md): `rotate-key --stolen` undid changes that were in the backup, and had been accepted.
- [stolen-in-a-backup-brings-back-a-removed-successor](stolen-in-a-backup-brings-back-a-removed-successor.md): `rotate-key --stolen` in a backup appointed a removed successor again.
- [stolen-keeps-a-thiefs-batch-invites](stolen-keeps-a-thiefs-batch-invites.md): Donors that a thief had enrolled stayed trusted after `rotate-key --stolen`.
- [stolen-keeps-the-thiefs-cancellation](stolen-keeps-the-thiefs-cancellation.md): `rotate-key --stolen` did not bring back a staged version that the thief had cancelled.
- [stolen-keeps-what-the-thiefs-publisher-published](stolen-keeps-what-the-thiefs-publisher-published.md): After `rotate-key --stolen`, the model of the thief's publisher answered as the operator's.
- [stolen-undoes-what-the-operator-did-again](stolen-undoes-what-the-operator-did-again.md): `rotate-key --stolen` undid what the operator had signed in that very folder.
- [stopped-publish-blinds-the-released-model](stopped-publish-blinds-the-released-model.md): A `publish --mmproj` that failed left the released model unable to see.
- [stopped-reply-drops-weights-that-memory-has](stopped-reply-drops-weights-that-memory-has.md): After rot and one stopped reply, a loaded model stopped answering offline.
- [stopped-spare-seed-leaves-the-swarm-unconfirmed](stopped-spare-seed-leaves-the-swarm-unconfirmed.md): With a spare seed and one donor off, a healthy server confirmed nothing.
- [stopped-withdraw-is-signed-later](stopped-withdraw-is-signed-later.md): A `discard` or `withdraw` that was stopped with Ctrl-C was signed later all the same.
- [stopping-a-retry-loses-the-words-read](stopping-a-retry-loses-the-words-read.md): Stopping a Retry lost the words that had been read.
- [successors-key-is-readable-on-exfat](successors-key-is-readable-on-exfat.md): On exFAT, any user of a successor's machine could take the swarm over.
- [suspended-command-stops-the-seed](suspended-command-stops-the-seed.md): Beside a suspended command, a starting seed served nothing.
- [suspended-release-undoes-a-withdrawal](suspended-release-undoes-a-withdrawal.md): A suspended `release --when-ready` offered a name that had since been withdrawn.
- [swarm-runs-from-a-drive-that-anyone-can-read](swarm-runs-from-a-drive-that-anyone-can-read.md): On exFAT, `rotate-key --stolen` wrote the new key where every user could read it.
- [tagged-model-that-sees-has-no-bare-name](tagged-model-that-sees-has-no-bare-name.md): `run NAME` failed for a tagged model that sees, and offered its projector.
- [takeover-confirms-a-withdrawn-model-if-the-tracker-starts-first](takeover-confirms-a-withdrawn-model-if-the-tracker-starts-first.md): A forced takeover confirmed a withdrawn model if its tracker started before its seed.
- [takeover-leaves-a-second-root-key-on-the-server](takeover-leaves-a-second-root-key-on-the-server.md): After a takeover, a copy of the root key stayed on the server.
- [takeover-passes-over-slow-donors](takeover-passes-over-slow-donors.md): A takeover passed over the donors that had the newest catalogue if their links were slow.
- [takeover-that-missed-a-theft-cannot-catch-up](takeover-that-missed-a-theft-cannot-catch-up.md): A successor who had missed a `rotate-key --stolen` could not catch up.
- [theft-cannot-be-answered-over-a-thin-link](theft-cannot-be-answered-over-a-thin-link.md): The answer to a theft never reached a remote tracker over a thin link.
- [three-lost-announcements-bill-lan-traffic](three-lost-announcements-bill-lan-traffic.md): After three lost announcements, a pull over the LAN used up the monthly cap.
- [turned-picture-is-seen-upside-down](turned-picture-is-seen-upside-down.md): A picture that viewers turn upright reached the model sideways or upside down.
- [unchecked-disk-talks-a-donor-out-of-last-copies](unchecked-disk-talks-a-donor-out-of-last-copies.md): A donor that was still checking its disk vouched for damaged files, so a forced donor deleted the last sound copies.
- [unenrolled-donor-goes-on-counting-after-a-restore](unenrolled-donor-goes-on-counting-after-a-restore.md): After a restore, `enrol --remove bob` succeeded, and Bob's copies still counted.
- [unfinished-lists-fill-a-donors-memory](unfinished-lists-fill-a-donors-memory.md): Twenty unfinished visits made a donor grow by 160 MB.
- [unjoined-serve-has-no-health](unjoined-serve-has-no-health.md): A `serve` that had not joined answered 404 for `/healthz` and `/metrics`.
- [unknown-reasoning-passes-for-the-answer](unknown-reasoning-passes-for-the-answer.md): With Apertus's markup, the reasoning was glued to the answer.
- [untagged-name-waits-for-a-tracker](untagged-name-waits-for-a-tracker.md): With the host down, `run NAME` waited a minute for a model that was on the disk.
- [unwanted-model-stops-every-spare-copy](unwanted-model-stops-every-spare-copy.md): One model that no donor took kept every other at exactly three copies.
- [upgrade-leaves-a-key-readable-on-exfat](upgrade-leaves-a-key-readable-on-exfat.md): After the upgrade, a donor's key on exFAT was still readable by every user.
- [upgrade-moves-the-trackers-key-out-of-its-folder](upgrade-moves-the-trackers-key-out-of-its-folder.md): A fix moved the only copy of a tracker's and a seed's key out of the data folder.
- [upgrade-offers-an-old-private-chats-weights](upgrade-offers-an-old-private-chats-weights.md): After an upgrade from 55b2be3, any member could confirm the prompt of a private chat.
- [upgrade-takes-the-spare-for-the-operators-seed](upgrade-takes-the-spare-for-the-operators-seed.md): After the upgrade, a spare was taken for the operator's seed.
- [verbosity-drops-a-presets-system-prompt](verbosity-drops-a-presets-system-prompt.md): A request with `verbosity` was answered without its preset's system prompt.
- [vim-plug-in-is-refused](vim-plug-in-is-refused.md): llama.vim got no completions once it had gathered any context.
- [wait-breaks-anthropics-structured-stream](wait-breaks-anthropics-structured-stream.md): After a wait of ten seconds, Anthropic's packages threw on a streamed reply that had a schema.
- [waiting-donate-holds-every-new-chat](waiting-donate-holds-every-new-chat.md): While `donate` waited beside `serve`, one long reply held up every new chat.
- [waiting-replacement-blocks-a-publishers-repeat](waiting-replacement-blocks-a-publishers-repeat.md): While a replacement waited, a publisher's repeated `publish` hung for a minute.
- [waiting-serve-stays-unjoined-behind-the-uploader](waiting-serve-stays-unjoined-behind-the-uploader.md): A waiting `serve` said "has not joined" for ten minutes after `run LINK`.
- [withdrawn-consent-still-uploads](withdrawn-consent-still-uploads.md): After `config keep-sharing 0`, an open chat still left an uploader behind.
- [withdrawn-model-is-never-repaired](withdrawn-model-is-never-repaired.md): Two polite leaves and one dead disk ended a withdrawn model, beside empty donors.
- [pull-keeps-the-model-that-a-preset-hides](pull-keeps-the-model-that-a-preset-hides.md): `pull` and `export` took the model that a preset hides from `run`.
- [trained-reranker-ranks-at-random](trained-reranker-ranks-at-random.md): The best-known small reranker put unrelated texts first.
- [released-model-has-lost-its-projector](released-model-has-lost-its-projector.md): After `release`, a model could see no picture.
- [retired-versions-are-repaired-one-at-a-time](retired-versions-are-repaired-one-at-a-time.md): Retired versions were repaired one at a time, two minutes apart.
- [catch-up-brings-back-a-removed-successor](catch-up-brings-back-a-removed-successor.md): `catch-up` appointed a successor again whom a backup had removed.
- [catch-up-parts-a-model-from-its-projector](catch-up-parts-a-model-from-its-projector.md): `catch-up` parted a model from its projector.
- [copilots-cache-marks-are-refused](copilots-cache-marks-are-refused.md): Copilot's cache marks were refused.
- [dry-run-deletes-an-upgraded-folders-changes](dry-run-deletes-an-upgraded-folders-changes.md): After an upgrade, `catch-up --dry-run` deleted the changes that the folder had followed.
- [going-back-locks-the-operator-out](going-back-locks-the-operator-out.md): The guide's step for going back failed with ed313c81.
- [keep-mine-keeps-a-thiefs-refusal-of-older-members](keep-mine-keeps-a-thiefs-refusal-of-older-members.md): `catch-up --keep mine` kept a thief's refusal of older members.
- [keep-swarm-ends-a-successors-public-invite](keep-swarm-ends-a-successors-public-invite.md): `catch-up --keep swarm` ended a successor's public invite.
- [limit-after-a-whole-call-fails-the-reply](limit-after-a-whole-call-fails-the-reply.md): A whole call after "Let me look..." failed if a limit or a stop ended the reply.
- [long-wait-adds-thinking-that-was-turned-off](long-wait-adds-thinking-that-was-turned-off.md): After a long wait, a reply began with a block of reasoning although that was off.
- [publisher-blinds-a-seeing-model](publisher-blinds-a-seeing-model.md): A publisher replaced a model that sees with one that does not.
- [refused-picture-fails-every-later-message](refused-picture-fails-every-later-message.md): After a picture was refused in the terminal, every later message failed.
- [run-fails-when-the-uploader-ends](run-fails-when-the-uploader-ends.md): A chat that began beside a paused uploader failed when that one's time was up.
- [spread-model-waits-for-one-circuit-at-a-time](spread-model-waits-for-one-circuit-at-a-time.md): A model that was spread over donors behind NAT came one holder at a time.
- [takeover-reopens-a-closed-swarm](takeover-reopens-a-closed-swarm.md): A takeover that had missed `--revoke public` opened the swarm again.
- [unread-template-variable-is-ignored](unread-template-variable-is-ignored.md): A variable that the template never reads was ignored in silence.
- [upgrade-keeps-what-the-thiefs-publisher-published](upgrade-keeps-what-the-thiefs-publisher-published.md): After an upgrade, the model of a thief's publisher outlasted `--keep mine` and `--stolen`.
- [upgrade-makes-keep-mine-undo-a-revocation](upgrade-makes-keep-mine-undo-a-revocation.md): After an upgrade, `catch-up --keep mine` undid a revocation.
- [upgrade-makes-keep-mine-undo-own-changes](upgrade-makes-keep-mine-undo-own-changes.md): After an upgrade, `catch-up --keep mine` undid the operator's own replacement.
- [waiting-conversation-slows-healthy-chats](waiting-conversation-slows-healthy-chats.md): A conversation that waited for a damaged model made healthy models' chats take a minute.
- [carried-drive-cannot-chat-without-its-api-key](carried-drive-cannot-chat-without-its-api-key.md): On another computer, a drive with a saved API key could not chat.
- [lifted-cap-still-holds-a-manifest-back](lifted-cap-still-holds-a-manifest-back.md): A fix made a manifest wait for a cap that had been lifted.
- [moved-server-makes-the-spare-the-operators-seed](moved-server-makes-the-spare-the-operators-seed.md): After a move, a spare seed that was cut off confirmed a replaced version.
- [rm-deletes-another-model-than-export-wrote](rm-deletes-another-model-than-export-wrote.md): `rm NAME` deleted another model than `export NAME` had written.
- [thin-uplink-hands-nothing-on](thin-uplink-hands-nothing-on.md): A leaver on a thin uplink handed no retired slice on, and then deleted them all.
- [closing-answer-token-stays-in-the-content](closing-answer-token-stays-in-the-content.md): The token `</answer>` stays in the content if words follow it.
- [manifests-debt-fails-a-capped-web-chat](manifests-debt-fails-a-capped-web-chat.md): Under a low cap, a manifest's debt failed a chat with a web model.
- [export-overwrites-the-users-own-template](export-overwrites-the-users-own-template.md): `export` overwrote an imported file that had the user's own chat template.
- [old-tab-deletes-a-saved-attachment](old-tab-deletes-a-saved-attachment.md): A sleeping tab from before the upgrade deleted a saved attachment.
- [spare-set-up-in-an-outage-confirms-for-good](spare-set-up-in-an-outage-confirms-for-good.md): A spare that was set up in an outage confirmed catalogues for good.
- [stolen-in-a-backup-trusts-a-removed-seed-at-the-servers-address](stolen-in-a-backup-trusts-a-removed-seed-at-the-servers-address.md): `rotate-key --stolen` in a backup trusted a removed seed that had the server's address.
- [answers-to-pings-keep-a-stuck-connection](answers-to-pings-keep-a-stuck-connection.md): Answers to pings kept a stuck connection alive.
- [longer-route-starves-an-uplink](longer-route-starves-an-uplink.md): A route that grew by 20 ms held an uplink down for minutes.
- [one-stalled-lane-stops-a-chat](one-stalled-lane-stops-a-chat.md): One lane that stalls makes a chat fail beside a healthy seed.
- [refused-lanes-fill-a-small-routers-table](refused-lanes-fill-a-small-routers-table.md): Lanes that a holder refuses are dialled again without end, which fills a small router's table.
- [slow-neighbour-holds-up-a-manifest](slow-neighbour-holds-up-a-manifest.md): A slow neighbour made a first chat wait for its manifest at an idle tracker.
