# flat-machines, with the seed, a tracker and a fifth of the donors dead for 20 s at the peak. Compare it with flat-machines at the same seed.
name: flat-outage
seed: 11
scale: 1
limit_s: 540

models:
  - name: real
    layers: 2
    experts: 128
    top_k: 4
    slice_mb: 5
    dense_mb: 100
    token_ms: 100
    routing: {hot: 0, hot_share: 0, zipf: 0.9, topics: 32, reuse: 0.35}
    published: 0

groups:
  - {name: seed, role: seed, count: 1, links: [{down: 250, up: 250, delay_ms: 15}]}
  - {name: trackers, role: tracker, count: 2, links: [{down: 50, up: 50, delay_ms: 15}]}
  - name: donors
    role: donor
    count: 8
    disk_gb: [0.7, 1.4]
    links: &homes
      - {share: 0.15, down: 50, up: 2.5, delay_ms: 15, loss_percent: 0.5}
      - {share: 0.45, down: 75, up: 6.25, delay_ms: 15, loss_percent: 0.5}
      - {share: 0.2, down: 125, up: 12.5, delay_ms: 15, loss_percent: 0.5}
      - {share: 0.2, down: 125, up: 125, delay_ms: 15, loss_percent: 0.5}
    nat: &nat {cone: 0.3, symmetric: 0.1}
  - name: crowd
    role: chatter
    count: 24
    disk_gb: 4
    links: *homes
    nat: *nat
    arrive: {from_s: 0, over_s: 150, shape: even}
    chat: {model: real, turns: 2, prompt_tokens: [20, 100], reply_tokens: [15, 50], think_s: [5, 15]}

events:
  - {at_s: 140, do: kill, who: seed, count: 1, for_s: 20}
  - {at_s: 140, do: kill, who: trackers, count: 1, for_s: 20}
  - {at_s: 140, do: kill, who: donors, share: 0.2, for_s: 20}
