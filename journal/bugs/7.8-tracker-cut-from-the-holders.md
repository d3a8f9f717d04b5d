# While a tracker answered but had lost the holders, a chat failed without trying the seed

**Fixed.**

**Found by** an outside test of the network.

**How it showed.** The seed could not reach the tracker, and the chatter reached both. The chat failed after 60 s. With the tracker killed, it worked.

**Cause.** Remembered peers, the catalogue's seeds and stand-ins were used only when no tracker answered.

**Fix.** They are also used once the trackers have named neither a holder nor a seed for 5 s, or no seed for 20 s, or have sent no manifest for 10 s. Calls go through a tracker as well as through a stand-in.

**Cost.** A stuck chatter attaches to stand-ins although a tracker is up.

**Test.** `TestTrackersThatNameNoSeedAreNotBelievedForLong`.
