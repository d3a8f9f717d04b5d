# A seed that was restored without its key at a new address left the old key listed

**Fixed.**

**Found by** a second outside test of the fixes to the operator's commands.

**How it showed.** The old id was still a seed, and so an anchor.

**Cause.** [Another address was taken to mean a second seed](second-seed-from-the-backup-bans-the-first.md).

**Fix.** It is only if something answers at the first seed's address.

**Cost.** That alone [let a second seed end a first that was down](second-seed-ends-a-first-that-is-down.md).

**Test.** `TestASeedThatIsRestoredElsewhereWithoutItsKeyReplacesItsOldID`, and the script `restored-seed-at-a-new-address-leaves-its-old-key-listed`.
