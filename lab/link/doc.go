// Package link emulates the access links and NATs of a swarm whose nodes are
// processes on one Linux machine. docs/contributing/links.md states the physics.
//
// Bytes travel over real sockets, unchanged and at once. What is emulated is
// when the receiver may read them:
//
//	sender's Edge            arbiter (in the runner)          receiver's Edge
//	Write: frame sizes  -->  shares the links as a fluid  -->  "read up to byte N"
//	       waits        <--  "under 100 ms is queued"
//
// The runner makes a [Net], which runs the arbiter and injects faults. Each node
// opens an [Edge] on it. They talk through rings in shared memory that have one
// writer and one reader each, so a node that is stopped or killed at any
// instruction holds nothing that another waits for.
package link
