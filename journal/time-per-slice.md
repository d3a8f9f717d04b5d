# How each command's time grows with the number of slices

**Decision (stands).** A command may spend a fixed time on each slice, and nothing that runs for each slice may go over all the others.
`scripts/time-commands.py` shows a breach: ten times the slices should take about ten times as long.

## The problem

At 9144a3cb, `pull --all` and `import --copy` were quadratic, and a seed with 50 models kept more than a processor busy for its first minute. Models in tests were too small to show either.

## Method

The model has slices of 1 kB, so that the work on each slice is all that is left. The folders are on a tmpfs, and the nodes on loopback, with three processors of a busy machine between them.
Three runs shared those processors, so the table gives CPU seconds. Each figure is from one run. The old program was not run at 150,000 slices.

    unshare -n sh -c 'ip link set lo up; scripts/time-commands.py ./kestrel /dev/shm/empty-folder 150000'

| CPU seconds | 9144a3cb, 15,000 | now, 15,000 | now, 150,000 |
|---|---|---|---|
| `generate` | 0.1 | 0.1 | 0.4 |
| `publish` | 0.2 | 0.2 | 1.1 |
| `show`, with nothing here | 0.1 | 0.1 | 0.3 |
| `run`, with nothing here | 0.2 | 0.2 | 1.5 |
| `pull` | 0.1 | 0.1 | 0.4 |
| `pull --all` | **20.0** | 2.2 | 22.5 |
| `pull --all`, of a whole model | 0.8 | 0.8 | 7.6 |
| `pull --all`, of a model of 40% of the size, into a full cache | 1.2 | 1.2 | 11.4 |
| `list`, with a whole model | 0.2 | 0.2 | 1.3 |
| `show`, the same | 0.3 | 0.2 | 1.6 |
| `run`, the same | 0.3 | 0.2 | 2.1 |
| `export` | 0.9 | 0.7 | 6.9 |
| `export`, through a full cache | 3.7 | 3.1 | 36.7 |
| `config cache`, to half | 0.5 | 0.4 | 3.9 |
| `import` | 0.3 | 0.2 | 2.7 |
| `run`, from an import | 0.3 | 0.2 | 3.0 |
| `import --copy` | **18.1** | 2.1 | 24.3 |
| `rm` | 0.9 | 0.9 | 8.9 |
| `donate`, until a full disk counts | | 1.1 | 10.8 |
| a full donor, for the next 25 s | | 0.2 | 1.4 |
| `pull --all`, beside that donor | | 0.9 | 14.9 |
| `leave --force` | | 0.4 | 6.0 |

`status`, `doctor` and `withdraw` take 0.1 s of CPU or less at either size. The jobs that are paced were watched for 15 s:

| slices in 15 s | 15,000 | 150,000 |
|---|---|---|
| an empty donor fills | 2,550 | 2,557 |
| a lowered `disk` is shed | 2,555 | 1,063 |
| `leave` | 1,709 | 2,116 |

A seed and its tracker that restart with 50 models of 15,000 slices, in three alternating runs (`PARTS=models`):

| | 9144a3cb | now |
|---|---|---|
| CPU seconds until 20 s after the first reply | 48, 69, 63, and not finished | 12, 13, 12, and at rest |
| seconds to the first reply | 8.4, 22.1, 16.5 | 18.9, 18.8, 18.8 |

## What was changed

| change | what it gained |
|---|---|
| `Begin` looks for no victim if the slice fits. It used to pass every slice that the pull had claimed. | `pull --all`, 20.0 s to 2.2 |
| A first report looks up each model's own slices, where it had listed all holdings for each model. The tracker links only an added model's twins, and a seed compares only the models that came or went. Lookups by hash use buckets. | Together, the seed's CPU for its start went from over 80 s to 47. By the profile, the tracker's twins went from about 11 s to 1.5. |
| Each manifest has a Bloom filter of 2 to 4 bytes for each slice. | From 47 s to between 7 and 13 |
| A start asks for the times of only those files that the saved order lacks. | `list` at 150,000, 4.1 s to 1.3 |
| A `leave` counts its slices less often if that takes long. | At 150,000, 11.3 CPU seconds in 15 to 5.0 |
| The other store's folder is listed again only if it has changed, and for at most a twentieth of the time. | Not measured by itself. |

**A wrong guess.** The profile blamed `buildNews`, but fixing that alone left the first reply at 19 s and most of the work in place. The rest was that a seed asks all 50 manifests about each of its 750,000 slices, several times.
Buckets did not cure that either, since a failed lookup still missed the processor's cache. The filters fit in it.

## What is left

- The first reply after that restart is no sooner. The tracker lacks 49 manifests, and asks for one every 500 ms, which is the likely cause. It should ask for the next as soon as one has come.
- Work for each slice still grows with the number of models, at some nanoseconds for each. One table for all models would end that.
- Shedding looks up the holders of every slice in each round, so it is slower on a larger disk.
- During the export through a full cache, the seed's CPU grew 17 times. `uploader.referWaiting` went over all its records of sent slices at every tick.
