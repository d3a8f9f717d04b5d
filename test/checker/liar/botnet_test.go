//go:build linux

package main

import (
	"errors"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
)

// A botnet that is refused at the gate would pass for one that the swarm withstands.
func TestTheBotnetGetsIntoASwarmThatNeedsATicket(t *testing.T) {
	s := nodetest.New(t)
	invite, err := s.Operator.NamedInvite("attackers")
	if err := errors.Join(err, s.Operator.Revoke(publish.PublicInvite)); err != nil {
		t.Fatal(err)
	}
	s.Await("the swarm is closed", func() bool { return s.Tracker.Metadata().Catalog().Closed })
	t.Setenv("KESTREL_DATA", t.TempDir())
	s.Await("the attack has reached the tracker", func() bool {
		hits, err := runAttack(invite, "fetch manifests", s.Model.Name(), time.Second)
		return err == nil && hits > 0
	})
}
