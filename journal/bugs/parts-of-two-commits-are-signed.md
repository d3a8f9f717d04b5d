# `publish` signed a split model whose parts came from two commits

**Fixed.**

**Found by** an outside test of `publish` against mock hubs.

**How it showed.** A split model was published by a mirror's `resolve/main` address, and its owner committed new weights between the opening of two parts. The signed version was neither commit's, so chats failed.

**Cause.** The last check, and any second reading, asked the place to which the first redirect had led. That place is named by the file's hash, and never changes.

**Fix.** Opening a file always begins at its address. The last check opens each file again, and compares the stated hash with the first. Where none is stated, the second reading sees the change.

Comparing ETags after a new redirect was rejected: a site that sends each request to another mirror would never be published. So was pinning every resolver to its commit, which signs an address that the operator did not give.

**Cost.** One more request to the resolver for each file.

**Test.** `TestAReaderNoticesANewFileBehindARedirect` and `TestASecondReadingBeginsAtTheAddress`.
