# Packet-level links that lose, queue and delay

**Decision.** The lab carries real packets between tun devices, and delays, queues and drops them in its own code, without netem or `tc`. This stands.

## The problem

Kernel links had `tc` token buckets and our own delay line. Scenarios now ask for random loss, a buffer of a given depth and rates counted in payload,
and the product carries weights over QUIC, so all of it must work for UDP too. A crowd of 30 nodes at real size should fit on 8 cores.

## Options

| | for | against |
|---|---|---|
| netem | the standard tool | Not every kernel has it, and ours does not. |
| `tc` for the queues, and loss by nftables or in the delay line | little new code | Linux passes up to 64 kB as one packet, so a rule would drop forty packets or none. With offloads off, each packet costs two system calls. A queue's depth can only be polled. |
| **All of a link in the runner, between tun devices** | loses and drops single packets out of a batch; the queue's depth is known exactly; no `tc`, and two hops fewer | We must split batches ourselves, which is 50 lines of header arithmetic. |

We built only the last. One type, `pipe`, is either direction of a link. It has no clock: as a packet enters, it works out whether the packet is lost, whether the queue
is full, and when it comes out. So a late thread costs no capacity. A batch stays whole unless a packet in it is lost or it would hold the link for over a millisecond.
Batches of UDP pass in the same way, on Linux 6.2 and later.

- **A thread for each site woke for every packet.** Now one thread for every three cores serves its sites every 0.5 ms.
- **Reading late must not look like a burst.** A packet's place in the queue counts from the last poll, and its delay from this one. It is never early, because one early packet
  would spoil the least delay by which a transport steers.
- **Added delay is read from the queues** instead of sent as a ping, so it needs no third party with an idle link. A test checks it against a real packet.
  "In use" needed a definition: either direction at least a tenth busy in the last 100 ms.

## What it costs

`go test -run - -bench Gigabit ./lab/kernel`: one TCP connection through a NAT carries 993 Mbit/s of 1,000, on 0.66 cores for both ends and the links.
`true-size` with the program of a123d0f left a virtual machine of 8 cores at least 43% idle, with a lag of 3 to 4 ms. It needs 30 GB of disk; `--second-disk` lets half of that be in memory.
