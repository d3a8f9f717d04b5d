# Over a slow link, a folder that was behind the swarm signed a change

**Fixed.**

**Found by** a reading of the code, and shown by a test.

**How it showed.** An operator's folder, on a machine with no tracker or seed, lacked 1,000 bans. The tracker sent 8 kB a second. The command signed a catalogue without the bans, which splits the swarm.

**Cause.** The dial and the whole catalogue had 3 s together, and a tracker that took longer counted as silent. Every visit to a tracker also ended after 10 s.

**Fix.** The 3 s are for the dial alone. A visit ends after 10 s in which nothing arrives, or after three minutes.

**Cost.** A tracker that completes a handshake and then hangs delays a command by 10 s, and one that trickles on purpose by three minutes. It then counts as silent, so it cannot keep the operator from removing it.

**Test.** `TestACatalogueThatIsSlowToArriveStopsAFolderThatIsBehind`.
