# A paused node went on dialling a model's web server

**Fixed.**

**Found by** an outside storm.

**How it showed.** A chatter was paused while it waited for a web server that was cut off. It sent 24 SYNs over 2 s later, against H3.

**Cause.** Go's HTTP transport lets a dial outlive its request. The web client looked for a pause only before a request or a read.

**Fix.** A pause cancels the web client's dials and resets its connections, and no dial begins during one. A request that ends in this way fails with the reason for the pause.

**Cost.** Connections that were idle are dialled again after a pause.

**Test.** `TestAHaltEndsADialAndAllowsNoOther`, `TestAHaltEndsARequestThatTheServerHasNotAnswered`, and the script `record/paused-node-goes-on-dialling-a-web-server`.
