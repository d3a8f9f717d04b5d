# Where Hugging Face is blocked, each refusal by the mirror cost 20 s, and a mirror that limits its rate failed every chat

**Fixed.**

**Found by** an outside test of the fixes.

**How it showed.** The node kept waiting for the silent signed address.

**Cause.** The fix for a busy mirror left it at the first refusal, and never slowed its requests down.

**Fix.** A busy mirror is treated like any other server, and is left only once it has refused, or asks for a wait, for over 8 s.

**Test.** `TestAMirrorIsLeftOnlyIfItStaysBusy`.
