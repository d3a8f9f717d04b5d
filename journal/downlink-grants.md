# The downlink is granted with the asks

**Decision.** A receiver shares its downlink among the sources that are sending or have just been asked, in proportion to what each owes.
Any other peer may begin at 12% of it. A sender keeps its allowance both as a rate and as bytes in flight. This stands.

## The problem

Every idle source could begin at a third of the downlink, and a reply's stop asks several at once. They filled the router's whole buffer,
which broke promise H7. They were then cut to equal shares, however much each had to send, so the stop ended with its most loaded source.

## Options

Three chatters that each write a reply from seven idle donors, on virtual packets. These are means over six seeds. The ideal swarm's excess is 3.2 s.

| | worst excess, s | mean | added delay at p95, ms |
|---|--:|--:|--:|
| equal allowances (56a64e4b) | 26.6 | 17.2 | 50 |
| allowances by debt, with a third for idle peers | 11.0 | 10.1 | 50 |
| parts that add up to the link, as rates | 10.5 | 9.1 | 34 |
| **that, and bytes in flight** | **10.6** | **9.3** | **28** |
| that, with equal parts | 17.3 | 12.6 | 30 |
| that, with parts that add up to 1.15 of the link | 10.0 | 8.7 | 35 |
| that, with a target of 6 ms for the queue | 11.0 | 9.5 | 27 |
| that, with bursts of eight whole packets | 11.1 | 9.5 | 29 |
| that, with a shyer endgame | 11.2 | 9.7 | 30 |

In a crowd (`flat-half`, one seed) the added delay at p95 was 77 ms by debt, 57 with parts, and 43 with bytes in flight too.

As it ships, on the lab's own virtual links, the worst excess is 10.1 to 12.8 s over four seeds, and the delay 39 ms. The table is from a prototype of those links.
The aim was 7 s. In the worst turn the last chunks of the stops cost 5 s, and duplicates 2 s.

On kernel links, a 50 Mbit/s chatter with six idle donors now has at most 33 ms of queue in a reply, where it had 250.

With round trips of 20 to 400 ms and buffers of 15 to 1,000 ms, the added delay fell from 81 to 28 ms, and the worst excess from 25 to 23 s.
A prompt from ten donors of 20 Mbit/s changed in neither (84 and 79 ms; 11 s). Both are means of two seeds.

## What was left out, and wrong guesses

- **Grants of single bytes,** as in Homa, were not built. They need a message for each sender at every tick, and acknowledgements and probes
  already take a quarter of a 2.5 Mbit/s uplink. A window needs none, since acknowledgements renew it.
- One seed gave 8.5 s for parts as rates, and that was believed until six seeds gave 10.5.
- Giving every peer twice its demand while the link had room built an 87 ms queue, because a peer that was held back can seem not to be.
