// Package nat tests the built program behind real nftables NAT, in network namespaces.
// The tests need root on Linux. Without it they skip, unless CI is set.
package nat
