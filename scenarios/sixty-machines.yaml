# A flash crowd for 64 separate machines (docs/reference/lab.md), with real 20 MB slices, NAT and loss. Every round trip is 60 ms.
name: sixty-machines
seed: 11
scale: 1
limit_s: 900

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
  - {name: seed, role: seed, count: 1, links: &servers [{down: 200, up: 200, delay_ms: 15, loss_percent: 0.5}]}
  - {name: trackers, role: tracker, count: 2, links: *servers}
  - name: donors
    role: donor
    count: 21
    disk_gb: 0.5
    links: &homes
      - {share: 0.25, down: 50, up: 10, delay_ms: 15, loss_percent: 0.5}
      - {share: 0.5, down: 100, up: 25, delay_ms: 15, loss_percent: 0.5}
      - {share: 0.25, down: 150, up: 150, delay_ms: 15, loss_percent: 0.5}
    nat: &nat {cone: 0.3, symmetric: 0.1}
  - name: crowd
    role: chatter
    count: 40
    disk_gb: 4
    links: *homes
    nat: *nat
    arrive: {from_s: 0, over_s: 60, shape: even}
    chat: {model: big, turns: 3, prompt_tokens: [10, 30], reply_tokens: [15, 40], think_s: [5, 10]}
