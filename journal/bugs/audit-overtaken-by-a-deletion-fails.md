# An audit that read a slice just as the donor deleted it counted as failed

**Fixed.**

**Found by** reading, and shown by a test.

**How it showed.** The donor gave a plain refusal, which makes a tracker stop counting all of its copies.

**Cause.** It looked whether it had dropped the slice only before the reading.

**Fix.** A slice that is gone after the reading is excused if it was marked for deletion before or after that.

**Rejected on paper.** Excusing any slice that has been dropped by then. Damage that the audit itself finds drops the slice too.

**Cost.** None. A deletion that both begins and ends within one reading is still not excused.

**Test.** `TestAnAuditThatADeletionOvertakesIsExcused`.
