package trackerclient

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestOneSubnetCannotPushOthersOutOfTheBook(t *testing.T) {
	donor := func(n int, addr string) wire.Source {
		id := wire.PeerID{byte(n), byte(n >> 8)}
		return wire.Source{Peer: wire.Peer{ID: id, Role: wire.Donor, Reach: wire.ReachDialable, Addrs: []string{addr}}}
	}
	seed := donor(0, "203.0.113.1:1")
	honest := donor(1, "198.51.100.1:1")
	isSeed := func(id wire.PeerID) bool { return id == seed.ID }
	path := filepath.Join(t.TempDir(), "peers.json")
	book := openAddressBook(path, isSeed)
	now := time.Now()
	book.note([][]wire.Source{{honest, seed}}, now)
	for n := 2; n < 10*bookPeers; n++ {
		book.note([][]wire.Source{{donor(n, fmt.Sprint("203.0.113.9:", n))}}, now.Add(time.Duration(n)*time.Second))
	}
	if err := book.save(); err != nil {
		t.Fatal(err)
	}

	got := openAddressBook(path, isSeed).sources()
	if len(got) != bookPeers || len(book.peers) > 2*bookPeers {
		t.Fatalf("it holds %d peers, and %d after a restart", len(book.peers), len(got))
	}
	if got[len(got)-1].ID != seed.ID || !slices.ContainsFunc(got, func(s wire.Source) bool { return s.ID == honest.ID }) {
		t.Error("the seed or the honest donor is gone")
	}
}
