// Package kernel connects a run's nodes at packet level. Each node has a network
// namespace, and so Linux's own TCP (cubic) and UDP, behind a router with
// nftables NAT if the plan says so.
//
//	node -- router -- tun ==> uplink ==> downlink ==> tun -- router -- node
//	                          \__ in this process _/
//
// Each direction of a link loses packets at random, passes the rest through one
// drop-tail queue at the link's rate, and delays them. Not every kernel has
// netem, so this process does that itself, between tun devices. That is also
// where cuts and deaths drop packets, and where bytes and delays are measured.
//
// It needs root, and the programs ip, nft and nsenter.
package kernel
