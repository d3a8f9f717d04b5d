# The flash crowd that journal/archive/faults-and-separate-machines.md ran on separate machines with real 20 MB slices, less its packet loss and its faults.
name: forty-machines
seed: 9
scale: 1000
limit_s: 600

models:
  - name: big
    layers: 6
    experts: 12
    top_k: 2
    slice_mb: 20
    dense_mb: 60
    token_ms: 100
    routing: {hot: 3, hot_share: 0.98, zipf: 0.8, topics: 8, reuse: 0.35}
    published: 0

groups:
  - {name: seed, role: seed, count: 1, links: [{down: 200, up: 200, delay_ms: 10}]}
  - {name: trackers, role: tracker, count: 2, links: [{down: 200, up: 200, delay_ms: 10}]}
  - name: donors
    role: donor
    count: 16
    disk_gb: 0.5
    links: &homes
      - {share: 0.25, down: 50, up: 10, delay_ms: 25}
      - {share: 0.5, down: 100, up: 25, delay_ms: 15}
      - {share: 0.25, down: 200, up: 200, delay_ms: 10}
  - name: crowd
    role: chatter
    count: 24
    disk_gb: 4
    links: *homes
    arrive: {from_s: 0, over_s: 30, shape: even}
    chat: {model: big, turns: 2, prompt_tokens: [10, 30], reply_tokens: [15, 40], think_s: [5, 10]}
