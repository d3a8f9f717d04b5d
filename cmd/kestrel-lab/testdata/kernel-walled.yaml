# The only way from the seed to the chatter is a circuit, and the first ask is for one dense slice.
name: kernel-walled
seed: 1
scale: 1
limit_s: 240
models:
  - {name: m, layers: 1, experts: 2, top_k: 1, slice_mb: 2, dense_mb: 2, routing: {topics: 1}}
groups:
  - {name: seed, role: seed, count: 1, links: [{down: 100, up: 100, delay_ms: 5}], nat: {symmetric: 1}}
  - {name: trackers, role: tracker, count: 1, links: [{down: 100, up: 100, delay_ms: 5}]}
  - name: walled
    role: chatter
    count: 1
    links: [{down: 100, up: 20, delay_ms: 5}]
    nat: {symmetric: 1}
    arrive: {shape: at-once}
    chat: {model: m, turns: 1, prompt_tokens: 1, reply_tokens: 1, think_s: 1}
