// Fleet plays a scenario that is too large for one machine: each of several machines runs hundreds of its nodes.
//
//	fleet play -scenario FILE -machines HOST:PORT,... -nth N -data DIR -out DIR    on each machine, as root
//	fleet judge -out DIR RECORD...                                                  anywhere, on all the machines' records
//
// Give every machine the same flags but -nth, and start them within three minutes, once the last run has ended on all.
// They end together, and each writes a record.
//
// The judge needs the scenario at the same path. It checks every reply against a full local copy of the model, prints where
// the time went, and writes the lab's report and course.txt. It fails if a reply was wrong, a turn failed, a node crashed, or over
// 1% of the packets were 50 ms late. The machines trust whoever reaches their ports, so keep those on a private network.
//
// The target took 44 machines of 8 cores, and four of 4 for the servers. Put -data in memory, or all nodes share one disk's journal.
// The script target.sh does that. The scenario testdata/stampede.yaml fills the seed's connections with 20 machines, in five minutes.
//
// Every node is a process with the product's packages and default settings, and has a /24 of its own. The nodes of a machine share
// a network namespace, whose only way out is a tun device. The carrier takes their packets from it, gives them the links' rates,
// delays and NAT, and passes them to the other machines.
//
// The weights are tiny, by the scenario's scale. A link.Pacer in each node makes them take the time of real ones, so chats last
// and overlap as they would. But the governor then does not run, weights go over TCP unless the path is punched, and caps that the
// product sets in bytes are too loose. With -weightless the nodes have QUIC and the governor, and chats are over in seconds.
//
// Of the lab's report, the seed's repeats and the shares of trackers and relays are not measured, and least_copies is a
// tracker's word at the end.
package main
