name: virtual-faults
seed: 3
scale: 1
limit_s: 400
models:
  - {name: m, layers: 2, experts: 12, top_k: 2, slice_mb: 0.6, dense_mb: 1, token_ms: 100, routing: {hot: 0, hot_share: 0, zipf: 0.7, topics: 4, reuse: 0.3}, published: before}
groups:
  - {name: seed, role: seed, count: 1, links: [{down: 20, up: 5, delay_ms: 10}]}
  - {name: trackers, role: tracker, count: 2, links: [{down: 50, up: 50, delay_ms: 10}]}
  - name: donors
    role: donor
    count: 8
    disk_gb: 0.012
    links: &homes [{down: 20, up: 5, delay_ms: 15, loss_percent: 0.5, buffer_ms: 150}]
    nat: &nat {cone: 0.25, symmetric: 0.25}
  - {name: liars, role: donor, count: 4, disk_gb: 0.012, links: *homes, misbehave: {corrupt: 0.25, boast: 0.25, stall: 0.25, leech: 0.25}}
  - name: crowd
    role: chatter
    count: 6
    disk_gb: 1
    links: *homes
    nat: *nat
    arrive: {from_s: 0, over_s: 20, shape: even}
    chat: {model: m, turns: 3, prompt_tokens: 3, reply_tokens: 10, think_s: 5}
events:
  - {at_s: 2, do: rot, who: donors, count: 1, factor: 0.5}
  - {at_s: 4, do: kill, who: donors, count: 1, for_s: 5}
  - {at_s: 5, do: pause, who: donors, count: 1, for_s: 8}
  - {at_s: 6, do: cut, who: trackers, count: 1, for_s: 10}
  - {at_s: 8, do: wipe, who: donors, count: 1, for_s: 3}
  - {at_s: 10, do: rewind, who: donors, count: 1, for_s: 3}
  - {at_s: 12, do: leave, who: donors, count: 1}
  - {at_s: 14, do: slow, who: donors, count: 2, factor: 0.2, for_s: 10}
  - {at_s: 15, do: pause, who: crowd, count: 1, for_s: 4}
