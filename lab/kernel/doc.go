// Package kernel connects a run's nodes by links that Linux itself provides, as
// a check on package link. Each node has a network namespace, behind a router
// with nftables NAT if the plan says so. Its TCP is cubic, and tc caps its rates.
//
//	node -- router -- plug --> tun ==== backbone ==== tun --> plug -- router -- node
//	                          uplink's cap    delay        downlink's cap
//
// Not every kernel has netem, so the backbone is this process: it takes each
// packet from its sender's tun device and hands it back after the delay. It is
// also where cuts and deaths drop packets, and where bytes are counted.
//
// It needs root, and the programs ip, tc, nft and nsenter.
package kernel
