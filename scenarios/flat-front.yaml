# The front of release-night, small enough for virtual links: about an eighth of its links, and a fourteenth of its model.
name: flat-front
seed: 21
scale: 1
limit_s: 1200

models:
  - name: release
    layers: 8
    experts: 128
    top_k: 4
    slice_mb: 1.5
    dense_mb: 100
    token_ms: 50
    routing: {hot: 0, hot_share: 0, zipf: 0.9, topics: 32, reuse: 0.35}
    published: 0

groups:
  - {name: seed, role: seed, count: 1, links: [{down: 125, up: 125, delay_ms: 15}]}
  - {name: trackers, role: tracker, count: 2, links: [{down: 125, up: 125, delay_ms: 15}]}
  - name: donors
    role: donor
    count: 110
    disk_gb: [0.4, 3.6]
    links: &homes
      - {share: 0.15, down: 25, up: 2.5, delay_ms: 20}
      - {share: 0.45, down: 37.5, up: 6.25, delay_ms: 15}
      - {share: 0.2, down: 62.5, up: 12.5, delay_ms: 15}
      - {share: 0.16, down: 62.5, up: 62.5, delay_ms: 15}
      - {share: 0.04, down: 312.5, up: 312.5, delay_ms: 15}
    nat: &nat {cone: 0.35, symmetric: 0.35}
  - name: crowd
    role: chatter
    count: 110
    disk_gb: 8
    links: *homes
    nat: *nat
    arrive: {from_s: 0, over_s: 240, shape: front}
    chat: {model: release, turns: 1, prompt_tokens: [20, 100], reply_tokens: [15, 50], think_s: 5}
    stay_s: 150
