package publish

import (
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/popularity"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestAJoinUndoesTheWithdrawalsOfADismissedPublisher(t *testing.T) {
	t.Parallel()
	for _, tc := range []struct {
		// steps are taken on the rolled-back server, and swarms is what the swarm has done to the publisher.
		steps, swarms string
		// released and staged are indexes into the versions, of which the first is zero.
		released, staged int
	}{
		{"w", "revoked", 1, 0}, {"w", "dismissed", 1, 0}, {"w", "kept", 0, 0},
		{"pw", "revoked", 1, 0}, {"wp", "revoked", 1, 0}, {"wpw", "revoked", 1, 0},
		{"Pw", "revoked", 2, 0}, {"wP", "revoked", 2, 0}, {"wPW", "revoked", 0, 0}, {"WPw", "revoked", 2, 0},
		{"Sc", "revoked", 1, 2}, {"Swc", "revoked", 1, 2}, {"W", "revoked", 0, 0},
	} {
		f := newPublicFolder(t)
		versions := []manifest.Hash{{}, publishTiny(t, f, "m", 1)}
		ticket := must(AllowPublisher(f, "alice", []string{"m"})).Ticket.Key()
		swarm := backUp(t, f)
		switch tc.swarms {
		case "revoked":
			check(t, swarm.Revoke("alice"))
		case "dismissed":
			must(AllowPublisher(swarm, "alice", nil))
		default:
			check(t, swarm.TrustEveryone(true))
		}
		// She publishes, withdraws and cancels. The operator's steps are in capitals, and S stages.
		for _, step := range tc.steps {
			switch step {
			case 'p':
				hers := staging(t, "m", 3)
				check(t, Submit(f, ticket, hers), Submit(f, ticket, Submission{Action: Release, Entry: hers.Entry}))
			case 'w':
				check(t, Submit(f, ticket, Submission{Action: Withdraw, Entry: catalog.Model{Name: "m"}}))
			case 'c':
				check(t, Submit(f, ticket, Submission{Action: Unstage, Entry: catalog.Model{Name: "m"}}))
			case 'P':
				versions = append(versions, publishTiny(t, f, "m", 2))
			case 'W':
				check(t, f.Withdraw("m"))
			case 'S':
				m := must(f.Slice(t.Context(), tiny(2).Write(t), Options{Name: "m"}))
				versions = append(versions, m.Hash())
				check(t, f.Stage(m, popularity.Profile{}, ""))
			}
		}
		must(hearing(f, swarm).CatchUp(Unchosen, false))
		c := must(f.Catalog())
		if staged, _ := c.StagedNamed("m"); versionOf(c, "m") != versions[tc.released] || staged.Manifest != versions[tc.staged] {
			t.Errorf("after %+v, with the versions %.12s, the catalogue says %q", tc, versions, facts(c))
		}
	}
}

func TestTheAnswerToATheftInABackupGivesNoSeedOrPublisherAPowerBack(t *testing.T) {
	for _, restored := range []bool{true, false} {
		f := newPublicFolder(t)
		own, removed, kept := wire.PeerID{2}, wire.PeerID{3}, wire.PeerID{4}
		check(t, f.SetSeeds([]wire.PeerID{own}), f.ListSeed(removed, wire.PeerID{}, "second.example:1"), f.ListSeed(kept, wire.PeerID{}, "third.example:1"))
		alice := must(AllowPublisher(f, "alice", []string{"a", "b"})).Ticket.Key()
		bob := must(AllowPublisher(f, "bob", []string{"a"})).Ticket.Key()
		swarm := backUp(t, f)
		check(t, swarm.RemoveSeed(removed), swarm.RemoveSeed(own), swarm.Revoke("bob"))
		must(AllowPublisher(swarm, "alice", []string{"b", "c"}))
		want := []string{"a b", "a"}
		seeds := []wire.PeerID{own, removed, kept}
		if restored {
			f = backUp(t, f)
			want = []string{"b", ""}
			seeds = without(seeds, removed)
		}
		warned := false
		check(t, hearing(f, swarm).WithWarnings(func(error) { warned = true }).RotateStolenKey())
		c := must(f.Catalog())
		if !slices.Equal(c.Seeds, seeds) || !slices.Equal([]string{c.Publishers[alice], c.Publishers[bob]}, want) || !c.Honours(bob) || warned != restored {
			t.Errorf("in a folder that is restored: %v, the catalogue says %q, with a warning: %v", restored, facts(c), warned)
		}
	}
}

func TestTheAnswerToATheftInABackupListsNoSeedThatAMoveHasLeftBehind(t *testing.T) {
	swarm := newPublicFolder(t)
	former := wire.PeerID{2}
	check(t, swarm.SetSeeds([]wire.PeerID{former}))
	f := backUp(t, swarm)
	move := func(trackers []wire.Peer) ([]wire.Peer, error) {
		return []wire.Peer{{ID: trackers[0].ID, Addrs: []string{"new.example:4100"}}}, nil
	}
	check(t, swarm.MoveServer(move, former, wire.PeerID{3}), hearing(f, swarm).RotateStolenKey())
	if must(f.Catalog()).IsOperator(former) {
		t.Error("the seed is trusted again")
	}
}

func TestTheAnswerToATheftInABackupSparesOnlyTheSeedWhoseKeyIsHere(t *testing.T) {
	first, spare, rekeyed := wire.PeerID{2}, wire.PeerID{3}, wire.PeerID{4}
	const addr = "server.example:1"
	swarm := newPublicFolder(t)
	check(t, swarm.SetSeeds(nil), swarm.ListSeed(first, wire.PeerID{}, addr), swarm.ListSeed(spare, wire.PeerID{}, ""))
	backup := backUp(t, swarm)
	check(t, swarm.RemoveSeed(spare), swarm.ListSeed(rekeyed, first, ""))
	for _, own := range []wire.PeerID{first, rekeyed} {
		f := backUp(t, backup)
		check(t, AnswerTheft(hearing(f, swarm), own))
		if c := must(f.Catalog()); !slices.Equal(c.Seeds, []wire.PeerID{own}) || c.SeedAddrs[own] != addr {
			t.Errorf("beside the seed %v, the catalogue says %q", own, facts(c))
		}
	}
}
