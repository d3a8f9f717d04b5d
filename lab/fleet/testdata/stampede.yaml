# target.yaml with a small model, a slow seed, and 6,000 arrivals in a minute. The seed then has all the connections that it takes.
name: stampede
seed: 21
scale: 1000
limit_s: 900

models:
  - name: release
    layers: 8
    experts: 32
    top_k: 2
    slice_mb: 5
    dense_mb: 200
    token_ms: 50
    routing: {hot: 0, hot_share: 0, zipf: 0.9, topics: 32, reuse: 0.35}
    published: 0

groups:
  - {name: seed, role: seed, count: 1, links: [{down: 100, up: 100, delay_ms: 10}]}
  - {name: trackers, role: tracker, count: 3, links: [{down: 1000, up: 1000, delay_ms: 10}]}
  - name: donors
    role: donor
    count: 600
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
    count: 6000
    disk_gb: 100
    links:
      - {share: 0.15, down: 100, up: 10, delay_ms: 20}
      - {share: 0.45, down: 300, up: 25, delay_ms: 15}
      - {share: 0.2, down: 500, up: 50, delay_ms: 15}
      - {share: 0.16, down: 500, up: 500, delay_ms: 8}
      - {share: 0.04, down: 2500, up: 2500, delay_ms: 5}
    nat: {cone: 0.35, symmetric: 0.35}
    arrive: {from_s: 0, over_s: 60, shape: even}
    chat: {model: release, turns: 2, prompt_tokens: [20, 100], reply_tokens: [15, 50], think_s: [10, 40]}
    stay_s: 300
