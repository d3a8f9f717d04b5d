# Every fault and every misbehaviour, on few nodes and in half a minute. The tests run it.
name: mishaps
seed: 10
scale: 200
limit_s: 240

models:
  - name: old
    layers: 4
    experts: 12
    top_k: 2
    slice_mb: 2
    dense_mb: 5
    token_ms: 40
    routing: {hot: 2, hot_share: 0.9, zipf: 0.8, topics: 3, reuse: 0.35}
    published: before
  - name: new
    layers: 3
    experts: 10
    top_k: 2
    slice_mb: 3
    dense_mb: 4
    token_ms: 40
    routing: {hot: 0, hot_share: 0, zipf: 1.5, topics: 2, reuse: 0.5}
    published: 2

groups:
  - {name: seed, role: seed, count: 1, links: [{down: 500, up: 500, delay_ms: 5}]}
  - {name: trackers, role: tracker, count: 2, links: [{down: 500, up: 500, delay_ms: 5}]}
  - name: donors
    role: donor
    count: 8
    disk_gb: [0.15, 0.3]
    links:
      - {share: 0.5, down: 300, up: 50, delay_ms: 10}
      - {share: 0.5, down: 500, up: 500, delay_ms: 5}
    nat: {cone: 0.25, symmetric: 0.125}
    churn: {per_hour: 10, how: kill, replaced: true}
  - name: liars
    role: donor
    count: 4
    disk_gb: 0.3
    links: [{down: 500, up: 500, delay_ms: 5}]
    misbehave: {corrupt: 0.25, boast: 0.25, stall: 0.25, leech: 0.25}
  - name: regulars
    role: chatter
    count: 5
    disk_gb: 0.04 # less than their turns need
    links: [{down: 300, up: 25, delay_ms: 10}]
    nat: {cone: 0.4, symmetric: 0.2}
    arrive: {from_s: 0, over_s: 4, shape: even}
    chat: {model: old, turns: 3, prompt_tokens: [5, 20], reply_tokens: [10, 20], think_s: [1, 3]}
    stay_s: 2
  - name: crowd
    role: chatter
    count: 5
    disk_gb: 1
    links: [{down: 300, up: 25, delay_ms: 10}]
    nat: {cone: 0.4, symmetric: 0.2}
    arrive: {from_s: 2, over_s: 2, shape: front}
    chat: {model: new, turns: 3, prompt_tokens: [5, 20], reply_tokens: [30, 50], think_s: 1}

events:
  - {at_s: 1, do: rot, who: donors, share: 0.25, factor: 0.2}
  - {at_s: 2, do: slow, who: donors, count: 2, factor: 0.1, for_s: 5}
  - {at_s: 3, do: kill, who: donors, count: 1, pick: busiest}
  - {at_s: 4, do: wipe, who: trackers, count: 1, for_s: 2}
  - {at_s: 4.5, do: kill, who: crowd, count: 1, for_s: 2}
  - {at_s: 5, do: pause, who: regulars, count: 1, for_s: 3}
  - {at_s: 5.5, do: leave, who: crowd, count: 1}
  - {at_s: 6, do: rewind, who: donors, count: 1, for_s: 1}
  - {at_s: 7, do: cut, who: donors, count: 3, for_s: 4}
  - {at_s: 8, do: kill, who: seed, count: 1, for_s: 3}
  - {at_s: 9, do: wipe, who: donors, count: 1, for_s: 2}
