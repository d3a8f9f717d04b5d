# flat-machines for 400 nodes, with a seed of 1 Gbit/s. It is for virtual links.
name: flat-crowd
seed: 11
scale: 1
limit_s: 1200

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
  - {name: seed, role: seed, count: 1, links: [{down: 1000, up: 1000, delay_ms: 15}]}
  - {name: trackers, role: tracker, count: 2, links: [{down: 50, up: 50, delay_ms: 15}]}
  - name: donors
    role: donor
    count: 57
    disk_gb: [0.7, 1.4]
    links: &homes
      - {share: 0.15, down: 50, up: 2.5, delay_ms: 15, loss_percent: 0.5}
      - {share: 0.45, down: 75, up: 6.25, delay_ms: 15, loss_percent: 0.5}
      - {share: 0.2, down: 125, up: 12.5, delay_ms: 15, loss_percent: 0.5}
      - {share: 0.2, down: 125, up: 125, delay_ms: 15, loss_percent: 0.5}
    nat: &nat {cone: 0.3, symmetric: 0.1}
  - name: crowd
    role: chatter
    count: 340
    disk_gb: 4
    links: *homes
    nat: *nat
    arrive: {from_s: 0, over_s: 600, shape: even}
    chat: {model: real, turns: 2, prompt_tokens: [20, 100], reply_tokens: [15, 50], think_s: [5, 15]}
