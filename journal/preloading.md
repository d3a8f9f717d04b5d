# Having a model before its release

**Decision.** A chatter may fetch and serve a staged model: by `pull`, or by the setting `preload`. Its library holds that manifest in a list of its own, which transfers see and chats do not. This stands.

## The problem

A first chat needs a third to two thirds of a model, so even a perfect swarm makes it wait minutes. Only bytes that arrive before the release remove that wait. [Staging](staged-releases.md) let donors copy early, but adds no uplink, and gained 5%.

## Where the manifest lives

| option | why, or why not |
|---|---|
| open the chatter's library as a donor's, and check at each chat | A cancelled version would retire, and so could be run as `NAME@VERSION`. A used version that is staged again and cancelled would lose the proof of its release, and stop answering offline. |
| a second library | The exchange and the trackers' client take one. |
| **a list of unreleased manifests in the one library** | `Model`, `Models` and `All` have them, so slices are fetched, reported, served and removed. `Versions` and `Named`, from which chats choose, do not. A place that we missed fails to preload, and cannot run the model. |

The catalogue that offers the version moves it to the ordinary list in the same step. A cancelled one stays where it is, so that `list` can show it and `rm` can delete it.
`pull NAME` still means the released version if there is one, so the staged one is `NAME@staged`.

An automatic preload is one more worker for idle time. So it has the lowest class, stops at four fifths of a monthly cap, and starts only if all of the model fits without an eviction. It is not kept, and does not undo an `rm`.

## What it gains

    kestrel-lab run scenarios/flat-launch.yaml --seed 7101 --links virtual --no-profile --staged 400 --preload 0.25

`--preload` is in [the trials' patch](archive/first-wait.patch), which applies to c652f087. That share of the chatters runs from the start, and has its first turn when it would have arrived.
These are single runs of 12 chatters on virtual packets, and no turn was wrong or failed. Excess is the worst and the mean, in seconds, of the same chatters in both runs.

| chatters that preload | their first stalls | the same without | the others' excess | the same without |
|---|---|---|---|---|
| 3 of 12 | 0, 0, 0 s | 52, 62, 86 s | 20.5 / 6.1 | 32.4 / 12.4 |
| 6 of 12 | 0 s each | 43 to 194 s | 9.0 / 3.7 | 29.8 / 12.4 |

Virtual time has no disk, so a real first stall is the time to load the model. One seed of so small a swarm shows a direction, and no more.

## What is left

- A model that does not fit is not preloaded at all, although its dense weights alone would help.
- `import` does not take a staged version.
- A machine that is away from before a release until after the next one shows the version as cancelled.
