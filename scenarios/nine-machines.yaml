# A rehearsal of sixty-machines, with every kind of fault, for nine separate machines (docs/contributing/lab.md).
# The seed's machine needs two cores, and the others one.
name: nine-machines
seed: 11
scale: 1000
limit_s: 480

models:
  - name: big
    layers: 3
    experts: 8
    top_k: 2
    slice_mb: 20
    dense_mb: 40
    token_ms: 100
    routing: {hot: 3, hot_share: 0.98, zipf: 0.8, topics: 8, reuse: 0.35}
    published: 0

groups:
  - {name: seed, role: seed, count: 1, links: [{down: 100, up: 100, delay_ms: 15, loss_percent: 0.5}]}
  - {name: trackers, role: tracker, count: 2, links: &links [{down: 50, up: 50, delay_ms: 15, loss_percent: 0.5}]}
  - {name: donors, role: donor, count: 3, disk_gb: 0.6, links: *links, nat: {cone: 0.34}}
  - name: crowd
    role: chatter
    count: 2
    disk_gb: 4
    links: *links
    nat: {symmetric: 0.5}
    arrive: {from_s: 0, over_s: 20, shape: even}
    chat: &chat {model: big, turns: 4, prompt_tokens: [10, 30], reply_tokens: [15, 40], think_s: [5, 10]}
  - name: day
    role: chatter
    count: 1
    disk_gb: 4
    links: *links
    nat: {cone: 1}
    arrive: {from_s: 280, over_s: 5, shape: even}
    chat: *chat

events:
  - {at_s: 30, do: kill, who: trackers, count: 1, for_s: 30}
  - {at_s: 50, do: cut, who: donors, count: 1, for_s: 20}
  - {at_s: 60, do: kill, who: crowd, count: 1, for_s: 15}
  - {at_s: 90, do: kill, who: donors, count: 1, for_s: 20}
  - {at_s: 270, do: kill, who: seed, count: 1}
  - {at_s: 275, do: kill, who: crowd, share: 1}
  - {at_s: 300, do: cut, who: donors, count: 2, for_s: 20}
  - {at_s: 330, do: kill, who: donors, share: 1, for_s: 15}
