// Load measures how a tracker copes with tens of thousands of peers. A crowd is one process that runs many of them.
//
//	go run ./lab/load run -program bin/kestrel [-peers N] [-for D] [-pause D] [-starve D] [-restarts N] [-overload]
//
// runs the real program as one tracker on 4 cores, and the crowd in other processes on the same machine. Its
// last line is the p99 of the lookups, the tracker's peak memory, and the cores that it used. With -pause and -starve
// it then keeps the tracker from running, and times its recovery. With -restarts it also kills the tracker,
// starts it with an empty disk, and times its catching up. With -overload it ends by holding the tracker to one core,
// and offering it up to one lookup a second from each peer.
//
//	go run ./lab/load run -program bin/kestrel -release -peers 23000 -slices 400000 -trackers 3 -kill
//
// is the peak of a popular release, which release.go describes. After measuring, it kills the busiest tracker and measures again.
// Its last line is for the time before the kill, and for the busiest tracker.
//
// Each peer has its own key, address, sockets and client of the trackers. Only its weights are make-believe.
// member.go says what it does.
//
// The parts can also be started by hand, on several machines that have the same copy of DIR. Give the
// crowd at least 40 addresses, since a tracker draws holders by network, and a core for each 1,000 peers:
//
//	load prepare -dir DIR HOST:PORT...            once: a model, and a swarm with those trackers
//	load tracker -dir DIR -nth N -crowding 1000   a tracker that lets many peers share an address
//	load crowd -dir DIR -peers N -first N -count N -ip IP > FILE   it reads new rates of lookups from standard input
//	load report FILE...                           the crowds' figures, over time
package main
