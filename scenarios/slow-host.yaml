# A crowd opens a new model at a `host` on 10 Mbit/s, with no donors: 25 kbit/s for each chatter. It needs virtual links.
# links.csv shows how much of the seed's uplink went to weights, and how much to the tracker.
name: slow-host
seed: 1
limit_s: 300

models:
  - name: m
    layers: 2
    experts: 60
    top_k: 2
    slice_mb: 0.512
    dense_mb: 0.05
    token_ms: 10
    routing: {hot: 0, hot_share: 0, zipf: 0.8, topics: 8, reuse: 0.35}
    published: 0

groups:
  - {name: seed, role: seed, count: 1, links: [{down: 100, up: 10, delay_ms: 15}]}
  - {name: tracker, role: tracker, count: 1, links: [{down: 100, up: 10, delay_ms: 15, seeds_uplink: true}]}
  - name: crowd
    role: chatter
    count: 400
    links: [{down: 100, up: 10, delay_ms: 15}]
    arrive: {from_s: 0, over_s: 40, shape: even}
    chat: {model: m, turns: 1, prompt_tokens: [25, 55], reply_tokens: 8, think_s: 0}
