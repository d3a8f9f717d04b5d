# The volunteer's page gave a limit of 9223 PB, said nothing when Remove freed nothing, and lost a draft

**Fixed.**

**Found by** an outside test of the web pages, in Chromium.

**How it showed.** Besides those, Remove's refusal stayed after its cause had gone, and a reply whose `serve` was killed said only "Failed to fetch".

**Cause.** The page printed the integer that stands for no limit, ignored the bytes that Remove returns, and showed the browser's own error.

**Fix.** It leaves such a limit out, says that nothing was freed, and clears that line when the chat or the model changes. It explains a broken connection, and keeps an unsent message in the tab's own storage.

**Cost.** None.

**Test.** `TestThePageKeepsADraftAndExplainsABrokenConnection` and `TestThePageSaysThatNothingWasRemovedUntilTheChatChanges`
