# A cache that was refused as too small deleted every cached weight

**Fixed.**

**Found by** an outside test of a volunteer's data.

**How it showed.** `kestrel config cache 100`, with the unit forgotten, printed nothing and emptied the store. `serve --cache 100` did the same after 30 s.

**Cause.** Only a chat checked the cap. The store was trimmed to any cap.

**Fix.** `chatter.CheckCache` says whether a cap holds the dense weights and one expert of every model that is in the cache. `config` refuses a cap that does not, and the store never evicts down to one, even for a smaller model's chat.

**Cost.** To lower the cache below a large model's needs, its owner must first remove that model.

**Test.** `TestACacheThatIsTooSmallDeletesNothing`, `TestASmallerModelDoesNotEvictDownToARefusedCap`, `TestConfigRefusesACacheThatIsTooSmallForWhatItHolds`.
