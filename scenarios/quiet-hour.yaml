# One chat a minute, and nobody stays. Donors serve nearly everything, so it shows whether popular slices gain copies.
name: quiet-hour
seed: 1
scale: 1000
limit_s: 9000
models:
  - {name: m, layers: 16, experts: 128, top_k: 2, slice_mb: 20, dense_mb: 100, token_ms: 50, published: before,
     routing: {hot: 4, hot_share: 0.998, zipf: 0.7, topics: 8, reuse: 0.35}}
groups:
  - {name: seed, role: seed, count: 1, links: [{down: 1000, up: 100, delay_ms: 10}]}
  - {name: trackers, role: tracker, count: 1, links: [{down: 200, up: 200, delay_ms: 10}]}
  - name: donors
    role: donor
    count: 100
    disk_gb: [1.5, 7]
    links: &homes
      - {share: 0.25, down: 80, up: 15, delay_ms: 22}
      - {share: 0.5, down: 300, up: 25, delay_ms: 15}
      - {share: 0.25, down: 600, up: 50, delay_ms: 15}
    nat: &nat {cone: 0.35, symmetric: 0.2}
  - name: crowd
    role: chatter
    count: 60
    links: *homes
    nat: *nat
    arrive: {from_s: 0, over_s: 3600, shape: even}
    chat: {model: m, turns: 1, prompt_tokens: [10, 80], reply_tokens: [10, 50], think_s: 5}
    stay_s: 5
