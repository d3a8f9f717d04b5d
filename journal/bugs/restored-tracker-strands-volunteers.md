# Volunteers never dialled the new tracker of a server that was restored from an old backup

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** The server had lost `tracker/identity.key`, and the root key had signed two charters since the backup. `join` took the new invite, but the volunteers stayed cut off, and the server never heard that it was behind.

**Cause.** An invite's trackers are used only if its epoch is higher than the catalogue's, and a restored folder counts its epochs again.

**Fix.** `join` asks a tracker that the machine's catalogue does not list for its own. If the root key has listed it there, the machine's catalogue does not supersede that one, and no listed tracker answers, the invite is saved as if it were of the next epoch. The volunteer then dials the server, which hears that it is behind, and `catch-up` joins the two.

**Cost.** An invite that names an unlisted tracker takes up to 6 s longer to join with. Whoever has both a removed tracker's key and a signing key that was never declared stolen can mislead a machine that joins with their invite while the real trackers are down.

**Test.** `TestVolunteersFollowTheInviteOfARestoredServerWithANewTracker`.
