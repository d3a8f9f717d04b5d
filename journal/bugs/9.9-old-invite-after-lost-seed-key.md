# With no tracker, an old invite was useless once the seed had lost its key

**Fixed.**

**Found by** a storm.

**How it showed.** A newcomer's handshake failed, because another id answered at the seed's address. The storm was then changed to give its newcomer a new invite.

**Cause.** An invite names the seed by its id.

**Fix.** The node asks whoever has answered for the catalogue, and for nothing else. That is signed, and lists the seed's new id. The storm's newcomer has the first invite again.

**Test.** `TestAnOldInviteOutlivesTheSeedsKey`.
