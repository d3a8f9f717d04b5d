// Package test drives the built kestrel program from outside, as its users and its enemies would.
//
// Every node under test is a process of that program. Only the liars and spies run inside the test.
package test
