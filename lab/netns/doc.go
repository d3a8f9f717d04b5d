// Package netns builds a small internet out of Linux network namespaces: hosts on a
// bridge, and homes behind routers that do real NAT with nftables.
//
// Nothing in it has a route to the machine's own networks. The namespaces have no
// names, so they vanish with the process that made them, as does all that it started
// in them. It needs root, and the ip and nft programs.
package netns
