# `publish` signed parts of a split model that did not belong together

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** It replaced the working version, and every new chat failed.

**Cause.** Only the parts' numbers were compared, and a failure of the sample chats was always a warning.

**Fix.** Parts that share a tensor, or do not have the stated number in all, are refused. So is a model that the sample chats find malformed.

**Test.** `TestPartsThatDoNotBelongTogetherAreRefused`.
