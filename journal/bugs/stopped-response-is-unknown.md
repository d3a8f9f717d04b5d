# After the user stopped a reply, every later turn that referred to it got a 404

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** Vercel's AI package refers to each earlier reply by its id, so the conversation could not go on.

**Cause.** Only a response that ended well was stored.

**Fix.** One that is stopped or fails is stored too, as far as it came.

**Test.** `TestAResponseThatWasCutOffCanBeReferredTo`
