# The start of target, small enough for virtual links: real links and slices, uplink to spare, and a seed that everybody waits for.
name: slow-seed
seed: 21
scale: 1
limit_s: 600

models:
  - name: release
    layers: 8
    experts: 64
    top_k: 2
    slice_mb: 2.5
    dense_mb: 90
    token_ms: 50
    routing: {hot: 0, hot_share: 0, zipf: 0.9, topics: 32, reuse: 0.35}
    published: 0

groups:
  - {name: seed, role: seed, count: 1, links: [{down: 250, up: 250, delay_ms: 10}]}
  - {name: trackers, role: tracker, count: 2, links: [{down: 250, up: 250, delay_ms: 10}]}
  - name: donors
    role: donor
    count: 12
    disk_gb: [0.4, 3]
    links: &homes
      - {share: 0.3, down: 150, up: 12, delay_ms: 15}
      - {share: 0.25, down: 250, up: 25, delay_ms: 15}
      - {share: 0.3, down: 250, up: 250, delay_ms: 10}
      - {share: 0.15, down: 1000, up: 1000, delay_ms: 10}
    nat: &nat {cone: 0.3, symmetric: 0.1}
  - name: crowd
    role: chatter
    count: 16
    disk_gb: 8
    links: *homes
    nat: *nat
    arrive: {from_s: 0, over_s: 40, shape: even}
    chat: {model: release, turns: 1, prompt_tokens: [20, 100], reply_tokens: [15, 50], think_s: 5}
    stay_s: 150
