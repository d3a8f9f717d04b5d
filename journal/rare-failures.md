# Tests that fail once in a while

**The problem.** A suite that fails one run in ten teaches people to run it again. To make rare failures common, we ran the packages over and over for 80 minutes, three to five at a time
on four cores, with the race detector and `GOMAXPROCS=32`. Then we looked for the cause of each.

| what failed | cause | what changed |
|---|---|---|
| `TestLoad` lost peers, in 4 runs of 5 | libp2p's QUIC listener checks certificates in one goroutine, and hangs up when 16 are waiting | quic-go is used directly |
| A cone NAT was taken for a symmetric one | a rendezvous that fell back to TCP stayed there | it keeps trying QUIC |
| The demo never reached four copies | the only room was on the short slices' own holders | [copies shift](placement-policy.md) at any level |
| One of fifty chatters at a home heard no witness, in 4 runs of 72 | the test's router: a bridge changes its MAC address as hosts join, and one flow was tracked without NAT | the address is fixed; none in 64 runs since |
| A call was relayed after a tracker died | the test had not waited for its peers to meet the other | it waits |
| A returning donor counted two slices for one | probably an order that crossed its report; seen once | it follows a tracker only once it has listed its disk. Such an order is no longer counted, which blinded the test, so that now reads the orders off the wire |

Reading found more that had yet to fail: trackers that restarted on a port which the system could hand to somebody else, labs that could draw the same port, and tests that took a signal for instantaneous.

**Left as it is.** `TestLoad` still lost up to five peers to the 15 s limit on silence, in three runs so starved that joining took 28 to 51 s instead of 3.

**A wrong guess.** We took the unheard witness for a slow one, and had peers ask four more times. All went unanswered. The router's `/proc/net/nf_conntrack` then showed a flow that expected its replies at a private address.

## A full disk that took minutes to report

`TestChatterOnAFullDisk` once waited four minutes for a chat that should have said "no room" after 20 s. Two faults had met.

1. A chat that finds no room tries again, since another chat may soon let go of some. Its 20 s were counted as a hundred tries, each taken to cost nothing.
2. A chunk of one try could arrive during the next, after its hashes had been dropped for lack of room. That counted against its sender, which was rested for longer each time.
   Only a stored chunk clears the count, and none could be stored. A rested seed is asked only after 3 s, so each try took that long.

We saw the second in 5 of 1,200 tries on a starved machine, and got tries of 3.3 s by starting the seed at four let-downs. Patience is now counted in time, and a source is not blamed just after this node has run out of room. Each has a test.

## On a starved machine

At 0203f11 the whole suite ran on a virtual machine whose host was taking 30 to 50% of the processors. Packages took several times as long as usual, and four tests failed that had passed half an hour before.

- `TestASmallCrowdIsServedAndComesBack`: lookups took up to 18 s, audits' dials timed out, and two honest donors were still suspects at the end. A tracker that is itself starved should not hold a timeout against a peer. That is not mended.
- `TestALargeTrackerDialsBackOnlyThoseThatHaveMoved` waited in vain for a new verdict. We think that a late verdict overwrote the address that the test had planted, but 288 further runs did not show it again.
- **`TestShortStorm` found promise 3 broken once.** A chatter that was cut off could not repeat a chat that it had had, for lack of one slice. No reply was wrong.
  We reproduced it, and [mended it](rot-under-a-running-chatter.md): the slice had rotted under the running chatter, which had not noticed.
- `TestBehindNAT/port_mapping`: the seed had not become dialable in time. We have not looked into why.

None of these tests was loosened. `make test` now tests six packages at a time, where it had tested one for each core.
