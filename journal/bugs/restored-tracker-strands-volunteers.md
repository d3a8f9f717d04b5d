# Volunteers never dialled the new tracker of a server that was restored from an old backup

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** The server had lost `tracker/identity.key`, and the root key had signed two charters since the backup. `join` took the new invite, but the volunteers stayed cut off, and the server never heard that it was behind.

**Cause.** An invite's trackers are used only if its epoch is higher than the catalogue's, and a restored folder counts its epochs again.

**Fix.** `join` asks a tracker that the machine's catalogue does not list for its own. If the root key has listed it there, on another branch, `join` sends it the machine's catalogue. The server hears that it is behind, `catch-up` joins the two, and the invite that it then gives is newer than the volunteers' catalogue.

**Cost.** Volunteers who have no other tracker must join twice, before the `catch-up` and after it. [A fix that spared them that](old-invite-captures-a-volunteer.md) was undone. An invite that names an unlisted tracker takes up to 6 s longer to join with.

**Test.** `TestVolunteersFollowTheInviteOfARestoredServerWithANewTracker`.
