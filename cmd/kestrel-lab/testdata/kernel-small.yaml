# Small enough for a test, on kernel links: both kinds of NAT, a start phase and a death.
name: kernel-small
seed: 1
scale: 1
limit_s: 240
models:
  - {name: m, layers: 3, experts: 6, top_k: 2, slice_mb: 2, dense_mb: 4, token_ms: 10, routing: {hot: 2, hot_share: 0.98, zipf: 0.8, topics: 2, reuse: 0.35}, published: before}
groups:
  - {name: seed, role: seed, count: 1, links: [{down: 100, up: 100, delay_ms: 10}]}
  - {name: trackers, role: tracker, count: 1, links: [{down: 1000, up: 1000, delay_ms: 10}]}
  - {name: donors, role: donor, count: 3, disk_gb: 0.1, links: [{down: 100, up: 20, delay_ms: 15}], nat: {cone: 0.5}}
  - name: crowd
    role: chatter
    count: 3
    disk_gb: 1
    links: [{down: 100, up: 20, delay_ms: 15}]
    nat: {cone: 0.4, symmetric: 0.3}
    arrive: {from_s: 0, over_s: 3, shape: even}
    chat: {model: m, turns: 2, prompt_tokens: 10, reply_tokens: 10, think_s: 1}
events:
  - {at_s: 2, do: kill, who: donors, count: 1, pick: busiest, for_s: 2}
