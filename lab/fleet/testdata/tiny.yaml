name: tiny
seed: 1
scale: 1000
limit_s: 120

models:
  - {name: tiny, layers: 2, experts: 8, top_k: 2, slice_mb: 1, dense_mb: 2, token_ms: 1, routing: {hot: 0, hot_share: 0, zipf: 0.9, topics: 2, reuse: 0.3}, published: 0}

groups:
  - {name: seed, role: seed, count: 1, links: [{down: 1000, up: 1000, delay_ms: 5}]}
  - {name: trackers, role: tracker, count: 1, links: [{down: 1000, up: 1000, delay_ms: 5}]}
  - name: crowd
    role: chatter
    count: 3
    disk_gb: 1
    links: [{down: 300, up: 25, delay_ms: 5}]
    nat: {cone: 0.34, symmetric: 0.34}
    arrive: {from_s: 0, over_s: 1, shape: even}
    chat: {model: tiny, turns: 1, prompt_tokens: [5, 5], reply_tokens: [3, 3], think_s: 1}
