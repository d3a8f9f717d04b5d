# A conversation changed version if its reply was stopped and its history was then trimmed

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** A client kept 200 bytes of a reply and the question before it. After a replacement the new version answered, with no error.

**Cause.** The fingerprints of a reply's opening covered the whole history before it.

**Fix.** An opening of 16 bytes or more also has a fingerprint that covers only the message before it.

**Cost.** Each version keeps 330,000 fingerprints, where it kept 262,144.

**Test.** `TestAStoppedReplyIsRecognisedInATrimmedHistory`
