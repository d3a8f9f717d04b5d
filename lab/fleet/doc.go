// Fleet plays a scenario that is too large for one machine: each of several machines runs hundreds of its nodes.
//
//	fleet play -scenario FILE -machines HOST:PORT,... -nth N -data DIR -out DIR    on each machine, as root
//	fleet judge -out DIR RECORD...                                                  anywhere, on the machines' records
//
// Every node is a process with the product's packages and default settings, and has a /24 of its own. The nodes of a machine share
// a network namespace, whose only way out is a tun device. The carrier takes their packets from it, gives them the links' rates,
// delays and NAT, and passes them to the other machines. docs/contributing/lab.md says how to use it, and what it cannot show.
package main
