# Under `serve`, `run` refused a flag that had `serve`'s own default value

**Fixed.**

**Found by** an outside test of the fixes to the clients.

**How it showed.** `run --gpu-layers -1` failed, saying that the running process had another value.

**Cause.** The new comparison took a setting that was left at its default to have no value.

**Fix.** It compares with the default then.

**Test.** `TestASettingThatChangesAReplyIsNotIgnored`
