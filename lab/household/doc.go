// Household measures the transport on single home links, packet by packet: how fast it
// moves weights, and what it does to a video call and an upload that share the link.
//
//	go run ./lab/household [-program bin/kestrel | -model] [-v] [-jobs N] [-seconds N] [PATTERN]
//
// It runs the trials whose names match PATTERN, and prints each figure beside its bar.
// Every node is a process on the lab's kernel links, so it needs root on Linux. A node is
// a bare network.Host, which shows the transport by itself, or with -program the whole program.
// With -model it runs other trials, which compare the lab's model of the governor with the real one.
package main
