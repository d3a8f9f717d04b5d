# Chats that reach each layer of a new model together, behind a seed with twice a downlink's rate: the front of launch-night, small enough for virtual links.
name: convoy
seed: 1
scale: 1
limit_s: 600
models:
  - {name: big, layers: 10, experts: 12, top_k: 2, slice_mb: 5.3, dense_mb: 20, token_ms: 20, routing: {hot: 5, hot_share: 0.99995, zipf: 0.8, topics: 8, reuse: 0.35}, published: 0}
groups:
  - {name: seed, role: seed, count: 1, links: [{down: 250, up: 250, delay_ms: 10}]}
  - {name: trackers, role: tracker, count: 1, links: [{down: 1000, up: 1000, delay_ms: 10}]}
  - {name: donors, role: donor, count: 8, disk_gb: 0.3, links: [{down: 125, up: 125, delay_ms: 8}], nat: {cone: 0.3, symmetric: 0.1}}
  - name: crowd
    role: chatter
    count: 6
    disk_gb: 100
    links: [{down: 125, up: 12.5, delay_ms: 15}]
    nat: {cone: 0.3, symmetric: 0.1}
    arrive: {from_s: 0, over_s: 8, shape: even}
    chat: {model: big, turns: 1, prompt_tokens: [20, 200], reply_tokens: [5, 10], think_s: [10, 40]}
    stay_s: 10
