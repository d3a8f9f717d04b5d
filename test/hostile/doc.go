// Package hostile holds real nodes to their promises while members of the swarm attack
// them. The attackers have only what any member has: the invite and the manifest.
//
// A trial (trial_test.go) sets a botnet (botnet.go) on a swarm (swarm_test.go), with one
// of the attacks (attacks.go). The tests check what must never happen, whatever the
// machine's speed. BenchmarkBar measures how much slower an attack makes things, and fails if that is over its bar.
//
// To add an attack, write what one identity does, and list it in attacks. All that the
// attackers know of the exchange protocol is in exchange.go. The storm of test/checker
// mixes the same attacks with its faults, through Attack.
//
// It runs only on Linux, which has all of 127.0.0.0/8 on its loopback, so that each
// honest node can have a subnet of its own.
package hostile
