# What a cache evicted showed which slices an offline or private chat had used

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** A user pulled all of a model, chatted with `--offline`, and later pulled a second model, which evicted half of the first. The half that stayed had the secret prompt's slices, and the machine offered them. Another member could run that prompt from it, and none of three other guesses.
The same followed a private chat that fetched nothing, if the cache was then lowered.

**Cause.** Such a chat moved its slices to the end of the order of use. An offline command saved that order, and a private one evicted by it.

**Fix.** In a process that is offline or private, a chat does not move the slices that were there at its start. A pull still does.

**Cost.** Those slices are evicted as if that process's chats had not used them, so a model that is only used offline can go before one that was last pulled or used online. C10 now says so.
A chat that is running still keeps its slices, which [then become private](trimmed-cache-shows-an-offline-chat.md).

**Test.** `TestWhatIsEvictedShowsNothingOfASecretChat`
