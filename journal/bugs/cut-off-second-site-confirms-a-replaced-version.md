# A second seed let a cut-off tracker confirm a replaced version

**Fixed.**

**Found by** an outside test of upgrades and second sites.

**How it showed.** A spare site with a tracker and a seed lost its link, and the operator replaced a model. A chatter there got the old version as confirmed, for good. So did one whose only tracker was cut off with one donor.

**Cause.** Any listed seed's word counted, although a spare hears of changes only from the swarm. One donor was enough for a swarm's only tracker.

**Fix.** Only the operator's own seed counts, which the catalogue's order shows. Without it, it takes the donors that stand for the swarm. [When a catalogue counts as the newest](../when-a-catalogue-is-confirmed.md) has the rule, and the two rules that failed first.

**Cost.** While the operator's seed is away, replies in a small swarm are marked unconfirmed. An operator who moves on to the spare's folder must remove the old seed.

**Test.** `TestASpareSeedIsNotTheOperators`, `TestAFewDonorsConfirmNothingOnceTheSeedHasGone`. The last step of `TestATrackerThatHasLostItsSeedAndDonorsConfirmsNothing` expected one donor to confirm, and now starts the seed too.
