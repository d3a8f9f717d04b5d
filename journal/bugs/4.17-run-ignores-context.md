# Under `serve`, `run --context N` gave another reply than the full file with the same flag

**Fixed.**

**Found by** a reading of the code, and shown by an outside test of the clients.

**How it showed.** The reply had 487 words against 999.

**Cause.** The running process has its own settings, and `run` only remarked on that.

**Fix.** `run` refuses a setting that can change llama.cpp's reply, if the running process has another value for it.

**Test.** `TestASettingThatChangesAReplyIsNotIgnored`
