# `rotate-key` on a moved server retired a key that the folder never had

**Fixed.**

**Found by** reading, in an outside test of rivals, rotations and thefts.

**How it showed.** After the backup came a plain `rotate-key`. The server was moved from that backup, was confirmed by stale donors, and had its key rotated. It then only reported the swarm's catalogue, and heeded none of its changes until `catch-up --keep both`.

**Cause.** Where there was [no theft](rotation-retires-a-newer-key.md), `Retires` compared only epochs.

**Fix.** A charter names the keys that it retires, which are those of its catalogue's ancestors. Up to the last epoch whose key the folder cannot show, it retires every key, as before. The list only grows, so no retired key returns.

Retirement decides only whether a refused catalogue is heeded, and never which one a node takes, so earlier builds agree on that. To refuse a rotation that no tracker has confirmed would not help, since one had confirmed this folder.

**Cost.** A charter has two more fields. A key that the folder never had outlives a plain rotation, and what it signs stops the operator's commands until `catch-up` or `rotate-key --stolen`. A tracker of 82c33128 still goes by epochs.

**Test.** `TestARotationDoesNotRetireAKeyThatTheFolderNeverHad` and `TestAKeyIsRetiredAlthoughTheHistoryThatShowedItIsLost`.
