# The only holder dies before the only chatter comes.
name: dead-seed
seed: 1
scale: 100
limit_s: 3
models:
  - {name: m, layers: 2, experts: 6, top_k: 2, slice_mb: 1, dense_mb: 2, token_ms: 10, routing: {topics: 2}, published: 0}
groups:
  - {name: seed, role: seed, count: 1, links: [{down: 100, up: 100, delay_ms: 1}]}
  - {name: trackers, role: tracker, count: 1, links: [{down: 100, up: 100, delay_ms: 1}]}
  - name: loner
    role: chatter
    count: 1
    disk_gb: 1
    links: [{down: 100, up: 100, delay_ms: 1}]
    arrive: {from_s: 0.5, over_s: 1, shape: at-once}
    chat: {model: m, turns: 2, prompt_tokens: 5, reply_tokens: 8, think_s: 0.1}
events:
  - {at_s: 0, do: kill, who: seed, count: 1}
