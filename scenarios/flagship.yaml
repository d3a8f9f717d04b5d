# A 320 GB model with real models' routing, for people on fibre. A first chat needs over 100 GB.
name: flagship
seed: 22
scale: 1000
limit_s: 4500

models:
  - name: flagship
    layers: 40
    experts: 384
    top_k: 6
    slice_mb: 20
    dense_mb: 9000
    token_ms: 100
    routing: {hot: 0, hot_share: 0, zipf: 0.7, topics: 8, reuse: 0.35}
    published: 0

groups:
  - {name: seed, role: seed, count: 1, links: [{down: 10000, up: 10000, delay_ms: 10}]}
  - {name: trackers, role: tracker, count: 2, links: [{down: 1000, up: 1000, delay_ms: 10}]}
  - name: donors
    role: donor
    count: 60
    disk_gb: [5, 50]
    links:
      - {share: 0.7, down: 300, up: 25, delay_ms: 15}
      - {share: 0.3, down: 500, up: 500, delay_ms: 8}
    nat: {cone: 0.35, symmetric: 0.35}
    churn: {per_hour: 0.15, how: kill, replaced: true}
  - name: crowd
    role: chatter
    count: 24
    disk_gb: 400
    links:
      - {share: 0.4, down: 1000, up: 50, delay_ms: 15}
      - {share: 0.4, down: 1000, up: 1000, delay_ms: 8}
      - {share: 0.2, down: 2500, up: 2500, delay_ms: 5}
    nat: {cone: 0.35, symmetric: 0.35}
    arrive: {from_s: 0, over_s: 600, shape: even}
    chat: {model: flagship, turns: 1, prompt_tokens: [20, 60], reply_tokens: [15, 30], think_s: 10}
    stay_s: 600
