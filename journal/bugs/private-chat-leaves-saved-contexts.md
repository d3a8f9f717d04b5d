# A private chat with a synthetic model left saved conversations on the disk

**Fixed.**

**Found by** an outside test of replies.

**How it showed.** After a chat with `--private`, an earlier conversation's unencrypted file was still in `chatter/contexts`.

**Cause.** The folder was emptied only where an engine for a real model is made.

**Fix.** It is emptied when a chat loads any model, if that chat is private or lacks the setting. It is not emptied at a node's start, since a `pull` would then delete what a `serve --saved-contexts` had saved.

**Cost.** None.

**Test.** `TestAChatWithAnyModelBringsSavedContextsWithinTheSettings`, and the script `private-chat-leaves-saved-contexts`.
