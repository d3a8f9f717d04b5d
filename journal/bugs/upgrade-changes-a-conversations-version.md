# After an upgrade from 55b2be3, a conversation went on with another version

**Fixed.**

**Found by** an outside search for wrong answers.

**How it showed.** A conversation began on 55b2be3. After the upgrade and a replacement, its next turn came from the new version with status 200.

**Cause.** That build recorded no replies, and a version with no record counted as having given none.

**Fix.** A swarm's folder that has manifests, but neither a record nor an anchor, has [a gap](../gaps-in-the-record.md) for each of those versions.

**Cost.** A folder of 9144a3cb or 82c33128 that has pulled but never chatted looks the same. For a week after its upgrade it refuses made-up examples, if it has a version that has been replaced.

**Test.** `TestAConversationFromAGapInTheRecordDoesNotChangeVersions`, and the script `upgrade-changes-a-conversations-version`.
