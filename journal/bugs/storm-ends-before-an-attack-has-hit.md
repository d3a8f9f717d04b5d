# A storm failed because its only attack on manifests came while a tracker was down

**Fixed.**

**Found by** `make check` with seed 270310.

**How it showed.** No promise was broken, but the report said `NOT SHOWN: there were no hits of the attack: fetch manifests`.

**Cause.** The storm ended after its turns and faults, which left time for each attack only once or twice. This one ran once, for 8.6 s. The first tracker was down for all of that time, the second lost a tenth of its packets, and the network was partitioned for 3.5 s.
Attackers must join and look up a model before they begin, and then each network picks one tracker. The attack itself works: it had 717 and 415 hits in the two storms that ran beside this one.

`leave frames unfinished` had no hit in 4 of 12 tries, and two of those were a storm's only ones. It tries five sizes that are refused first, and waits for every holder at each, so a holder that is cut off can probably use up its time.

**Fix.** A thorough storm goes on, with all its faults, until every attack has reached a node. One that never does still fails the storm, at its `--limit`.

**Cost.** Such a storm can last a few minutes longer.

**Test.** `make check SEED=270310`.
