# walled-in, made smaller, and with every holder behind symmetric NAT: the seed
# and all the donors. Only some of the chatters can be dialled, so they must relay.
name: walled-holders
seed: 4
scale: 1000
limit_s: 480

models:
  - name: big
    layers: 8
    experts: 60
    top_k: 2
    slice_mb: 21.3
    dense_mb: 60
    token_ms: 100
    routing: {hot: 3, hot_share: 0.995, zipf: 0.8, topics: 8, reuse: 0.35}
    published: before

groups:
  - {name: seed, role: seed, count: 1, links: [{down: 1000, up: 1000, delay_ms: 10}], nat: {symmetric: 1}}
  - {name: trackers, role: tracker, count: 2, links: [{down: 100, up: 100, delay_ms: 10}]}
  - name: donors
    role: donor
    count: 30
    disk_gb: [5, 20]
    links: &homes
      - {share: 0.15, down: 100, up: 10, delay_ms: 20}
      - {share: 0.45, down: 300, up: 25, delay_ms: 15}
      - {share: 0.2, down: 500, up: 50, delay_ms: 15}
      - {share: 0.2, down: 500, up: 500, delay_ms: 8}
    nat: {symmetric: 1}
  - name: open
    role: chatter
    count: 20
    disk_gb: 100
    links: *homes
    arrive: {from_s: 0, over_s: 10, shape: even}
    chat: {model: big, turns: 1, prompt_tokens: [20, 100], reply_tokens: [15, 50], think_s: [5, 15]}
  - name: walled
    role: chatter
    count: 40
    disk_gb: 100
    links: *homes
    nat: {cone: 0.55, symmetric: 0.45}
    arrive: {from_s: 10, over_s: 60, shape: even}
    chat: {model: big, turns: 2, prompt_tokens: [20, 100], reply_tokens: [15, 50], think_s: [5, 15]}
