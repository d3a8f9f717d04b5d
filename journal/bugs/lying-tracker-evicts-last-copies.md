# Where nobody was trusted, a lying tracker with donors of its own had a listed model's last copies evicted

**Fixed.**

**Found by** following up a lead from an outside test of the swarm's core.

**How it showed.** The seed was away. Within a minute, 19 of 22 slices lost some of their three real copies, and 3 lost all of them.

**Cause.** Only trackers kept the rule that [nothing is evicted until the operator says whom to trust](../whom-to-trust.md). A donor obeyed any eviction for which three others proved the slice, and identities are free.
Donors had once kept the rule too, but [that stopped repair under an old tracker](upgraded-donors-stop-repair.md), whose operator could not say whom to trust.

**Fix.** A donor refuses every eviction if the operator could have said whom to trust, and has not. It tells that from the signed catalogue, and not from the protocol that a tracker claims: a catalogue that names its ancestors was signed by a program that has `enrol --everyone`.

**Cost.** If the operator signs with this version while donors still follow an older tracker, repair on full disks waits until the operator says whom to trust, as it will once that tracker is upgraded.
A swarm that was begun with 0c4d4d6 or older is protected only from the operator's first change after the upgrade, and only on upgraded donors.

**Test.** `TestWhereNobodyIsTrustedADonorObeysNoEviction`. The exemption of old catalogues [has since gone](../dropping-old-protocols.md), as `TestACatalogueThatAnOlderProgramSignedTrustsNobody` checks.
