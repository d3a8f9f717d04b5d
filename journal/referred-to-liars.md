# The seed referred chats to liars

**Decision, which stands.** A seed no longer turns a chat away because it has just sent the chunks to a fast, idle peer, if it has throttled that peer's network in the last 5 s.

Under "claim to be late" at a launch, the slowest of four chats took 3.3 to 8.0 s before, and takes 2.5 to 3.7 s now.
