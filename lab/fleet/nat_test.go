//go:build linux

package main

import (
	"encoding/binary"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

func datagram(from int, fromPort uint16, to int, toPort uint16) packet {
	k := make(packet, udpChecksumAt+2)
	k[0] = 0x45
	k[protocolAt] = unix.IPPROTO_UDP
	copy(k[sourceAt:], listenAddr(from).Addr().AsSlice())
	copy(k[destinationAt:], listenAddr(to).Addr().AsSlice())
	binary.BigEndian.PutUint16(k[sourcePortAt:], fromPort)
	binary.BigEndian.PutUint16(k[destinationPortAt:], toPort)
	return k
}

func TestARouterLetsInOnlyAnswers(t *testing.T) {
	for _, nat := range []scenario.NAT{scenario.Cone, scenario.Symmetric} {
		p := &plan.Plan{Nodes: []plan.Node{{NAT: nat}, {ID: 1, NAT: scenario.Open}, {ID: 2, NAT: scenario.Open}}}
		r := router{plan: p, node: &p.Nodes[0]}
		if r.receive(datagram(1, port, 0, port), 0) {
			t.Errorf("%s: a stranger got in", nat)
		}
		var outer [3]uint16
		for remote := 1; remote <= 2; remote++ {
			k := datagram(0, port, remote, port)
			r.send(k, 0)
			outer[remote] = k.portAt(sourcePortAt)
		}
		if differ := outer[1] != outer[2]; differ != (nat == scenario.Symmetric) {
			t.Errorf("%s: two observers saw the ports %v", nat, outer[1:])
		}
		if r.receive(datagram(1, port+1, 0, outer[1]), time.Second) {
			t.Errorf("%s: another port of the same machine got in", nat)
		}
		if answer := datagram(1, port, 0, outer[1]); !r.receive(answer, time.Second) || answer.portAt(destinationPortAt) != port {
			t.Errorf("%s: the answer did not reach the node's port", nat)
		}
		if !r.receive(datagram(1, port, 0, outer[1]), time.Minute) || r.receive(datagram(2, port, 0, outer[2]), time.Minute) {
			t.Errorf("%s: after a minute, only the flow that was answered should be left", nat)
		}
	}
}
