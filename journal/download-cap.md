# A cap on downloads is kept by when a node asks

**Decision.** A capped node reads chunks as fast as they come, pays for them afterwards with all their overhead, and asks for no more
until the cap has caught up. Its totals count what crosses its sockets. This stands.

## The problem

With `--max-download 300kbit` and four holders, 28 MB crossed the wire while 0.6 MB were counted, and the chat failed with `no reachable holder`.

The cap was kept by reading slowly, and the scheduler was told its rate. But QUIC takes 2 MB on each connection whether or not anybody reads.
A chunk was then 7 s of the cap, and four readers shared it, so every source seemed silent for 28 s. The scheduler took its asks back,
gave them to another source, and after 1.5 s stopped counting them against the downlink. Each of those asks was answered at once, into a buffer.
The [earlier measurement](archive/volunteer-costs.md) missed it, because at 2 Mbit/s with two holders a chunk is read before it seems late.

## The options

| | |
|---|---|
| smaller windows | Not built. A window must hold a chunk for a fast link's sake, and the sources would still seem silent. |
| give the cap to the governor, as the senders' allowance | Not built. It would be the smoothest, but ten senders who share 300 kbit/s deliver their first chunk after 70 s, which is longer than a chat waits. It also does nothing on a LAN. |
| pay when asking | Not built. An ask that is refused or taken back may or may not still come, so the cap would be wasted or broken. |
| pay when a chunk comes, and ask only when out of debt | Taken. Sources answer at their own speed, so none seems late. |

On four holders in network namespaces, a chat at 300 kbit/s now went on for all of the 150 s that it was watched. Its totals said 5.9 MB, where the cap allows 5.6: the
difference is one chunk. At 600 kbit/s the device and the totals both said 1,388 kB (`go test ./test -run DownloadCap`). Each is one run.

## What it costs, and its limits

- The cap holds on average. A node can be ahead by about a second of the cap plus one chunk, and each chunk comes as fast as the governor lets it.
- A chunk is charged with the other bytes that came before it, but with no more than twice its own size. Otherwise a stranger could stop a capped node's downloads by sending it junk.
  The totals do count junk, as a provider would, so a stranger can use up a monthly cap.
- When the cap is lowered, a debt of more than 20 s at the new cap is forgiven. No other debt is, and [the wait for it does not count](bugs/7.27-low-download-cap.md) against a chat's patience.
- Below about 40 kbit/s one chunk takes longer than a chat waits, unless `--patience` is raised.
- Headers are estimated, since the system does not say how it cuts a write into packets, and what TCP sends twice is not seen. `--max-upload` still caps weights only.
