# The main job, with a tenth of the crowd of a popular release: a real model's flat routing, and 70% behind NAT.
name: release-night
seed: 21
scale: 1000
limit_s: 4500

models:
  - name: release
    layers: 16
    experts: 256
    top_k: 8
    slice_mb: 5
    dense_mb: 1500
    token_ms: 50
    routing: {hot: 0, hot_share: 0, zipf: 0.9, topics: 32, reuse: 0.35}
    published: 0

groups:
  - {name: seed, role: seed, count: 1, links: [{down: 1000, up: 1000, delay_ms: 10}]}
  - {name: trackers, role: tracker, count: 3, links: [{down: 1000, up: 1000, delay_ms: 10}]}
  - name: donors
    role: donor
    count: 300
    disk_gb: [5, 50]
    links:
      - {share: 0.15, down: 100, up: 10, delay_ms: 20}
      - {share: 0.45, down: 300, up: 25, delay_ms: 15}
      - {share: 0.2, down: 500, up: 50, delay_ms: 15}
      - {share: 0.16, down: 500, up: 500, delay_ms: 8}
      - {share: 0.04, down: 2500, up: 2500, delay_ms: 5}
    nat: {cone: 0.35, symmetric: 0.35}
    churn: {per_hour: 0.15, how: kill, replaced: true}
  - name: crowd
    role: chatter
    count: 1000
    disk_gb: 100
    links:
      - {share: 0.15, down: 100, up: 10, delay_ms: 20}
      - {share: 0.45, down: 300, up: 25, delay_ms: 15}
      - {share: 0.2, down: 500, up: 50, delay_ms: 15}
      - {share: 0.16, down: 500, up: 500, delay_ms: 8}
      - {share: 0.04, down: 2500, up: 2500, delay_ms: 5}
    nat: {cone: 0.35, symmetric: 0.35}
    arrive: {from_s: 0, over_s: 900, shape: front}
    chat: {model: release, turns: 2, prompt_tokens: [20, 100], reply_tokens: [15, 50], think_s: [10, 40]}
    stay_s: 300
