# On a slow link a long catalogue never arrived, and every new chat was answered by the replaced version

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** With 600 enrolled donors the catalogue had 116 kB. At 300 kbit/s, `kestrel run` answered from the old version after 3 s, and then dropped the transfer as it exited. So it was the same every time.

**Cause.** A chat waited only a moment for a tracker to confirm the catalogue, even while one was in the middle of sending a newer one.

**Fix.** A chat now waits for a catalogue that has begun to arrive from a tracker or a seed, for as long as that keeps coming, up to a minute or a longer `--patience`.

**Cost.** A tracker that trickles rubbish can delay a new chat by that long. It is then not waited for during the next minute.

**Test.** `TestACatalogueThatIsOnItsWayIsWaitedFor`.
