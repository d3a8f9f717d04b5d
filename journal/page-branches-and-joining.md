# Branches on the chat page, and joining from it

**Decision.** Editing a message, or retrying an earlier reply, makes a new conversation of the same family. `serve` with no swarm serves a page of its own, without the folder's lock. This stands.

**Branches.** Tabs share conversations by merging turns, and a merge only ever adds. Cutting a conversation short in place would be undone by the next tab that saved, unless deletions were recorded too. A tree of turns would change the stored format. A copy needs neither, and loses nothing. It costs the earlier turns' room once for each branch.

**Joining.** A node that starts with no swarm would need every part of it to allow for none. Instead a small server waits until the folder has an invite, from its page or from `kestrel join`, and then gives its address to the usual one. The page runs the same code as the command.

**A site's invite** is a whole file at `/.well-known/kestrel`, over HTTPS. Searching the site's page for one would need no such path, but a visitor's comment could then choose the swarm.

**Upload in use.** The tracker counted every donor's idle uplink as spare, and so showed 2.6 of 5.2 MB/s while chats were 80 s late. Weighing each donor by what it holds of the wanted models would need a pass over the index. Now no donor's idle uplink counts while chats wait for a busy seed.
