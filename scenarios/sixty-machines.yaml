# A flash crowd, and then an ordinary day with the seed away, for 64 separate machines (docs/contributing/lab.md).
# The machines play it with real 20 MB slices, whatever the scale. Every round trip is 60 ms.
# No link is faster than 50 Mbit/s, so that one core is enough for it, except the seed's, which needs four.
name: sixty-machines
seed: 11
scale: 1000
limit_s: 1020

models:
  - name: big
    layers: 6
    experts: 12
    top_k: 2
    slice_mb: 20
    dense_mb: 60
    token_ms: 100
    routing: {hot: 3, hot_share: 0.98, zipf: 0.8, topics: 8, reuse: 0.35}
    published: 0

groups:
  - {name: seed, role: seed, count: 1, links: [{down: 200, up: 200, delay_ms: 15, loss_percent: 0.5}]}
  - {name: trackers, role: tracker, count: 2, links: [{down: 50, up: 50, delay_ms: 15, loss_percent: 0.5}]}
  - name: donors
    role: donor
    count: 21
    disk_gb: 0.5
    links: &homes
      - {share: 0.25, down: 30, up: 6, delay_ms: 15, loss_percent: 0.5}
      - {share: 0.5, down: 50, up: 12, delay_ms: 15, loss_percent: 0.5}
      - {share: 0.25, down: 35, up: 35, delay_ms: 15, loss_percent: 0.5}
    nat: &nat {cone: 0.3, symmetric: 0.1}
  - name: crowd
    role: chatter
    count: 28
    disk_gb: 4
    links: *homes
    nat: *nat
    arrive: {from_s: 0, over_s: 90, shape: even}
    chat: &chat {model: big, turns: 4, prompt_tokens: [10, 30], reply_tokens: [15, 40], think_s: [5, 10]}
  - name: day
    role: chatter
    count: 12
    disk_gb: 4
    links: *homes
    nat: *nat
    arrive: {from_s: 490, over_s: 120, shape: even}
    chat: *chat

events:
  # The flash crowd.
  - {at_s: 50, do: kill, who: trackers, count: 1, for_s: 30}
  - {at_s: 110, do: cut, who: donors, count: 7, for_s: 20}
  - {at_s: 150, do: kill, who: crowd, count: 3, for_s: 15}
  - {at_s: 200, do: kill, who: donors, count: 7, for_s: 20}
  # The day. The seed goes for good, and so does the crowd, so that donors must serve it.
  - {at_s: 470, do: kill, who: seed, count: 1}
  - {at_s: 480, do: kill, who: crowd, share: 1}
  - {at_s: 540, do: cut, who: donors, count: 7, for_s: 20}
  - {at_s: 580, do: kill, who: donors, count: 2}
  - {at_s: 620, do: kill, who: trackers, count: 1, for_s: 30}
  - {at_s: 660, do: cut, who: day, count: 4, for_s: 20}
  - {at_s: 690, do: kill, who: day, count: 2, for_s: 15}
  - {at_s: 720, do: cut, who: trackers, count: 1, for_s: 20}
  - {at_s: 760, do: kill, who: donors, share: 1, for_s: 15}
