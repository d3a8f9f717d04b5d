# A small swarm in which a fifth of the donors misbehave, and the honest ones have room for five copies. The seed dies, and then donors do.
name: liars-no-seed
seed: 1
scale: 1000
limit_s: 400

models:
  - name: old
    layers: 4
    experts: 25
    top_k: 2
    slice_mb: 10
    dense_mb: 20
    token_ms: 100
    routing: {hot: 2, hot_share: 0.9, zipf: 0.8, topics: 3, reuse: 0.35}
    published: before

groups:
  - {name: seed, role: seed, count: 1, links: [{down: 500, up: 500, delay_ms: 5}]}
  - {name: trackers, role: tracker, count: 2, links: [{down: 500, up: 500, delay_ms: 5}]}
  - name: donors
    role: donor
    count: 16
    disk_gb: 0.32
    links: &homes
      - {share: 0.5, down: 300, up: 25, delay_ms: 15}
      - {share: 0.5, down: 500, up: 50, delay_ms: 15}
    nat: {cone: 0.25, symmetric: 0.125}
  - name: liars
    role: donor
    count: 4
    disk_gb: 0.32
    links: *homes
    misbehave: {corrupt: 0.25, boast: 0.25, stall: 0.25, leech: 0.25}
  - name: talkers
    role: chatter
    count: 2
    disk_gb: 2
    links: *homes
    arrive: {from_s: 0, over_s: 2, shape: even}
    chat: {model: old, turns: 1, prompt_tokens: [5, 20], reply_tokens: [10, 20], think_s: 1}

events:
  - {at_s: 5, do: kill, who: seed, count: 1}
  - {at_s: 10, do: kill, who: donors, count: 3}
