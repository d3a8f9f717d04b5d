# A tracker is stopped for longer than anyone will wait.
name: frozen
seed: 1
scale: 100
limit_s: 600
models:
  - {name: m, layers: 2, experts: 6, top_k: 2, slice_mb: 1, dense_mb: 2, token_ms: 10, routing: {topics: 2}, published: 0}
groups:
  - {name: seed, role: seed, count: 1, links: [{down: 100, up: 100, delay_ms: 1}]}
  - {name: trackers, role: tracker, count: 1, links: [{down: 100, up: 100, delay_ms: 1}]}
events:
  - {at_s: 0, do: pause, who: trackers, count: 1, for_s: 500}
