// Launch measures how fast a new model gets off its one seed, with the real program and slices of real size.
//
//	go run ./lab/launch -program bin/kestrel [-donors N] [-seed-mbit RATE] [-slices N] [-v] ...
//
// It starts a swarm of new donors on the lab's kernel links, so it needs root on Linux. Then it publishes a model, and prints how
// long it takes until the tracker counts one copy of every slice, and three. Each time is also given as a multiple of the least
// possible for one copy, which is the model's size over the seed's uplink. The donors' slices go under $TMPDIR.
package main
