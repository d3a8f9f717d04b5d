// Package strangers states properties that one ill-behaved member, or an ordinary slip, must not break.
// Package hostile beside it attacks a swarm with many identities at once; here each test is one story.
//
// Every node is a real one, on loopback. The tests run only on Linux, which has all of 127.0.0.0/8
// there, so that each node can have a subnet of its own.
//
// A test that takes more than a few seconds begins with slow(t). `make hostile` runs those too:
//
//	go test -v -timeout 30m ./test/strangers -slow
package strangers
