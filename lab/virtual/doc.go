// Package virtual carries the packets of a run's nodes in virtual time, so that the real QUIC, TCP and governor can be
// measured on a machine that is too small or too busy to run them in real time.
//
// Each node is a process with a virtual clock (package clock) and a Stack in place of the system's sockets. The runner's Net
// moves all the clocks on, one window at a time:
//
//  1. A window is as long as the shortest path, so no packet that is sent in one can arrive in it.
//  2. The Net wakes each node that has a timer or a packet due. They run side by side, the busiest first, on as many cores as there are.
//  3. A node puts what it sends through its own uplink, and leaves it in shared memory with its time of arrival.
//  4. In the next window the receiver takes it, and puts it through its own downlink in the order of time and sender.
//
// So nothing that a node sees depends on the cores, or on what else the machine does. Between windows every node
// sleeps, and only then does the runner change a link, or start or kill a process.
//
// The links are the same as kernel links' (package packetlink). docs/contributing/links.md says what is and is not played.
package virtual
