# Four recorded storms on dd2982e7

No text, call, schema or hash of logits was wrong, no conversation changed version, and no confirmed weights were seen to be lost. Each storm ran once, and each failed the checker with the alarms below.
Two bugs have pages: chat-that-waits-out-an-outage-gets-a-replaced-version and wiped-chatter-calls-a-current-version-unpublished.

## Repeat a storm

Put `crowd.py` and `strict.py` in test/outside/record, or give their paths. Run as root from the checkout, after `make test-deps` and `kestrel engine install`, with `KESTREL_LLAMA_DIR` set to the folder that the latter prints.

```sh
CGO_ENABLED=0 go build -o bin/ ./cmd/kestrel
export KESTREL=$PWD/bin/kestrel KESTREL_SRC=$PWD PYTHONPATH=$PWD/test/outside/record
R=test/outside/record OUT=$(mktemp -d)
alone="unshare --net --mount --pid --fork --kill-child --mount-proc"

DISK_MB=35 EVERY=2 $alone python3 $R/crowd.py 12103 130 $OUT/enrolled --enrolled --busy-operator --no-trial
DISK_MB=50 EVERY=1.5 $alone python3 $R/crowd.py 12104 120 $OUT/open --restores --busy-operator --no-trial

python3 $R/check.py $OUT/enrolled $OUT/open --all
python3 $R/strict.py $OUT/enrolled; python3 $R/strict.py $OUT/open
```

On six cores the second took 8 min 23 s, and the first 10 min beside other storms. A storm is over when it prints `recorded in`; its own exit code judges nothing, and the checker may crash on an unfinished record.
The nodes' logs are in `RECORD.logs`. A seed fixes the random choices but not their timing, so no storm repeats exactly.

## Read the alarms

`BROKEN promise: what (count)` is followed by the node, the seconds since the load began, the faults of that node and of the host, and the error. `strict.py` prints each failure that `check.py` excuses, and its own `BROKEN` lines.
The worst would be under A1, A2, B1, B3 or B7 (a wrong answer), and A4, A13, D3, D8 or D23 (lost data). Treat any alarm that is not below as new.

| alarm | storms, and how often | cause |
|---|---|---|
| E1: failed while it had no file descriptor | 1, 9, 10 and 4 | The load lowered the node's limit for up to 12 s. The turn fails at once, and names the cause. E1 has no such exception, so it stays a broken promise, as in earlier storms. |
| A11 commands: `export --move`, `no space left on device` | 12101 and 12103, once each | A full disk, without the words of C7. Seen before. |
| H1: 30% over `max-upload` | 12103 once, 12104 six times | Up to 1.40 Mbit/s under a cap of 1, as in the open bug proofs-pass-max-upload. No packets were captured. |
| B12: gave up early | 12102, once | New: wiped-chatter-calls-a-current-version-unpublished. |
| G15: catch-up lost a change | 12102, once | The load's error. `restore` in more.py reads `before` ahead of the lock, and a `publish` ended 7 s later. `catch-up` rightly kept that change. Not mended. |
| A5: more copies than there are | 12104, five times | Probably the checker's error. One whole extra copy of a model appeared 7 s after a donor restarted. That donor had been killed late in an `export --move` of it, and the checker counts only moves that exit 0. The file itself was not examined, so try a donor that is killed half-way through a move. |

## The runs

The first three storms overlapped, at times with no idle CPU, so their times are no benchmark.

| command | API turns, commands, faults |
|---|---|
| `DISK_MB=35 EVERY=1.5 more.py 12101 150 RECORD --enrolled --restores --busy-operator` | 1,508, 412, 128 |
| `DISK_MB=50 EVERY=1.5 more.py 12102 130 RECORD --restores --busy-operator --no-trial` | 441, 198, 102 |
| 12103, as above | 1,178, 322, 123 |
| 12104, as above | 1,022, 307, 103 |

These held: 3,966 API texts, 327 of `run`, 2,437 hashes of logits, 1,985 later turns on their own version, 11,767 deletions with an anchor, 65 offline chats, 10 whole models after a power cut, and 20 exports with the seed and two donors dead. The one timed repair took 8 s.
`strict.py` found no machine going back to an earlier catalogue (1,631 checks), or confirming one that another had known to be old for 15 s (1,419). Its checks were not tried on forged records.

| command | result |
|---|---|
| `last-copies.py 1 200 --enrolled`, first form | Failed by the script's error: it exported a replaced version on a machine that had never used it, and got `unknown model`. 1,657 deletions, and no slice lost. |
| the same, once that machine uses each version first | Held. 22 `leave`s, 26 lowered disks, 24 power cuts, 1,812 deletions; 94 replaced slices came down to one copy, and none was lost. Nobody else has checked the change to the script. |
| `last-copies.py 2 100` | Held. With no anchor, nothing was deleted. |
| `tight-cache.py 1 60` | Held. 146 chats, eight at a time, of which the slowest took 19 s. |
| `tight-cache.py 2 100` | Held. 970 chats, of which the slowest took 24 s. |

## Leads

- The help of `export` does not say that a machine must have used a replaced version to export it.
- A replaced version is never repaired, so donors that leave and return bring it down to one copy within minutes. One lost disk would then end it, if the seed lacks its file.
- Right turns took up to 110 s on lines of 6 to 20 Mbit/s. Where that time went was not measured.
- Not tried: `--upgrade`, `--lan`, `config disk --force`, liars, read errors, and `check.py --forge`.
