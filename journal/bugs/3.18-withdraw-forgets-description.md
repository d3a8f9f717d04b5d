# `withdraw` and then `publish` lost what `describe` had set

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** The description and the licence were gone, and nothing said so.

**Cause.** They were copied from the entry that was replaced, which `withdraw` had deleted.

**Fix.** `operator/names.json` remembers each name's earlier entries, and which texts came from the file. So the operator's texts are kept, and an old file's licence is not given to a new file. The same model also keeps its usage profile.

**Test.** `TestADescriptionOutlivesAWithdrawal`.
