# The chat page, split and web models, and the vendors' clients: what held, and leads

## What held

- **The page in headless Chromium.** 23 conversations in two tabs, each with ten random steps: send, stop, Retry, reload, close, Back, and stops and kills of Kestrel. Both runs began on 82c33128, and were upgraded under open tabs. No message or finished reply was lost, the tabs agreed, and each reply was the API's for the history shown.
- **Replies outlive the page:** 105 s after the browser was quit, and 3 s after it was killed. A reply that was stopped after a long wait kept its version, on a private machine, through a replacement and a restart.
- **Controls,** once each. Donating keeps `--offline`, a pause and changed limits. Remove, Donate and Stop donating during a chat left the reply whole. With the seed dead, leaving, a smaller donation, Remove and a kill deleted no copy, and the leave ended once the seed was back.
- **Split and web models.** Fledgling in four parts, from a seed, or from a web server that damaged or cut some answers: 70 folders, with nine random steps each of pull, import (other splits too), `--copy`, `--scan`, export, move and `rm`. Steps were killed at system calls or met full disks, and most folders began on 82c33128. All 368 offline chats and exports were right.
- **Parts.** No other model's export or move, and no `generate`, wrote over a published or moved part. With one part gone and one damaged, at the seed or the web server, a shrinking and leaving donor kept the model whole.
- **Clients.** Eight clients, streamed and not, and 19 helpers for schemas and tool loops, got what 82c33128 gave. Tool conversations kept their version through a replacement and a kill, or were refused as F6 says. Every client took a stop or a kill for an error.

## Seen, with no script

- While a tracker has not confirmed its catalogue (two minutes, with no donor), each `run`, and the first chat of a `serve`, waits 2 s, with the whole model on disk. 82c33128 took 0.05 s. 5a54d35f waits too.
- With full storage, a new conversation is not in the list, so New chat hides it. By the code it returns once another is deleted, unless the page has been reloaded.
- Donating again while leaving, with the seed dead, takes the page and the APIs away for about 6 s (twice).

## By reading only

- A reply that is quoted thousands deep may make `render` throw, and so stop the page from starting in that tab.
- Stop donating leaves an earlier swarm's copies, so the page may say for ever that they are being passed on.

## Not tried

A browser with a window, Firefox and Safari (which restore forms differently), the page behind a key or a service, a mock of the hub, HTTPS, power cuts, and parts of over 256 MB. The page cannot edit a message.
