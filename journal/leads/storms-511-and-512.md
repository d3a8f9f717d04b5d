# Two storms with restores and revocations, at b264c072

    EVERY=3 DISK_MB=80 python3 load.py 511 200 RECORD --busy-operator
    EVERY=3 DISK_MB=70 python3 load.py 512 200 RECORD --busy-operator --enrolled
    python3 check.py RECORD

They overlapped and filled six cores, so their times are no benchmark. No text, call, schema or hash of logits was wrong, and no check of lost slices failed.
`strict.py`, which was not kept, has the excuses of `check.py`, lists the failed turns on machines with no fault, and has not been tried on forged records.

## Alarms that have no script

- **`/healthz` stays 503 after a restore** (both; F11): "the files with a model's hashes are damaged or missing". The load does not publish again what `catch-up` names, so it is probably at fault.
- **After a restore and `catch-up`, the folder lists two replaced versions** (512, at 138 s; G15, A13). The newer ones are in `held_back`. The load reads only `models`, so its idea of the listed versions may be wrong from then on. Chats by the bare name `wide` then failed as "replaced or withdrawn" from 210 to 241 s.
- **`max-upload 1Mbit` is exceeded by 40 to 50% for 20 s** (512; H1): on the wire around the end of a UDP cut, and by the counter at the end. Earlier storms saw the same.

## Other leads

- A power cut after a command empties or loses the newest file in `operator/history/`, and after `rotate-key --stolen` loses `seed/library/theft-*`. No harm was tried. Of 28 cuts after commands, none lost keys, settings or slices.
- A7 is not judged. The slowest right turn took 263 s, through a small cache.
- Not tried: upgrades, `discard`, read errors and LANs in a storm.

## Figures, and what `catch-up` said

In all there were 1,990 API turns, 527 judged commands, 165 faults and 4 restores.
Each `catch-up` named models to publish again, which the load did not do. That explains the 503.
In 512, `fl` had been released in the lost folder, and both `catch-up`s left it staged. Whether the release had reached any other node is unknown. If it had, this is a lost change, so try it first.
