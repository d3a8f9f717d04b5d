# A conversation changed version if under 16 bytes of a reply were kept and its history was trimmed

**Fixed.**

**Found by** a review of the promises.

**How it showed.** The client stopped a reply after a word or two, and then dropped earlier messages or changed its system message. After a replacement the new version answered, with no error. So it did if a stopped reply was a request's last item, or was sent back as reasoning after an unclosed `<think>`.

**Cause.** Openings under 16 bytes had fingerprints only of the whole history, for fear of [made-up examples](new-conversation-gets-old-version.md). The reference had been changed to say so.

**Fix.** Every opening also has a fingerprint that covers only the message before it. The empty one counts only [if the client has kept some reasoning](empty-reply-gives-the-replaced-version.md). If Kestrel saw the reply stopped, the conversation goes on with its version. If it had finished the reply, a few bytes may as well be an example, and the turn is refused. The reference has its earlier words again.

**Cost.** Each version keeps 480,000 fingerprints, where it kept 330,000. A made-up example of under 16 bytes is refused if a replaced version once began its reply to that question alike, whatever came before the question, and goes on with that version if that reply was stopped. Replies that an earlier build gave lack the new fingerprints.

**Test.** `TestAFewBytesOfAReplyAreRecognisedInATrimmedHistory`
