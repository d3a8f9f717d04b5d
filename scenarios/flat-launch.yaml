# real-launch with real 5 MB slices, cut down until kernel links carry it on four cores. It has a quarter of the people, on links a quarter as fast.
# The model has 0.77 GB and no hot set, and a first chat still needs about half of it. About one donor dies in a run.
name: flat-launch
seed: 11
scale: 1
limit_s: 420

models:
  - name: real
    layers: 3
    experts: 48
    top_k: 2
    slice_mb: 5
    dense_mb: 50
    token_ms: 100
    routing: {hot: 0, hot_share: 0, zipf: 0.9, topics: 32, reuse: 0.35}
    published: 0

groups:
  - {name: seed, role: seed, count: 1, links: [{down: 250, up: 250, delay_ms: 10}]}
  - {name: trackers, role: tracker, count: 2, links: [{down: 250, up: 250, delay_ms: 10}]}
  - name: donors
    role: donor
    count: 4
    disk_gb: [0.2, 1.8]
    links: &homes
      - {share: 0.15, down: 25, up: 2.5, delay_ms: 20}
      - {share: 0.45, down: 75, up: 6.25, delay_ms: 15}
      - {share: 0.2, down: 125, up: 12.5, delay_ms: 15}
      - {share: 0.2, down: 125, up: 125, delay_ms: 8}
    nat: &nat {cone: 0.3, symmetric: 0.1}
    churn: {per_hour: 4, how: kill, replaced: true}
  - name: crowd
    role: chatter
    count: 12
    disk_gb: 4
    links: *homes
    nat: *nat
    arrive: {from_s: 0, over_s: 60, shape: even}
    chat: {model: real, turns: 2, prompt_tokens: [15, 75], reply_tokens: [12, 40], think_s: [5, 15]}
    stay_s: 60
