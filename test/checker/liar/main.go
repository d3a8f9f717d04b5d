//go:build linux

// Liar is a donor with one of the lab's misbehaviours, for the checker to mix in among real ones.
// With --attack it is instead one network of a botnet, as in test/hostile.
// Like kestrel, it finds its folder and its invite in KESTREL_DATA and KESTREL_JOIN.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
	"github.com/kestrel-commons/kestrel/lab/liar"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

func main() {
	misbehaviour := flag.String("misbehaviour", "", "corrupt, boast, stall or leech")
	diskBytes := flag.Int64("disk", 0, "the `bytes` that it gives")
	attack := flag.String("attack", "", "the `name` of one of the attacks of test/hostile")
	model := flag.String("model", "", "the `name` of the model to attack")
	length := flag.Duration("for", 0, "how long to attack")
	flag.Parse()
	invite, err := catalog.ParseInvite(os.Getenv("KESTREL_JOIN"))
	if err != nil {
		log.Fatal(err)
	}

	if *attack != "" {
		hits, err := runAttack(invite, *attack, *model, *length)
		if err != nil {
			log.Fatal(err)
		}
		fmt.Println(hits)
		return
	}

	var started atomic.Pointer[node.Donor]
	models := func() []catalog.Model {
		if n := started.Load(); n != nil {
			return n.Metadata().Catalog().Models
		}
		return nil
	}
	n, err := node.StartDonor(context.Background(), node.Config{
		DataDir: filepath.Join(os.Getenv("KESTREL_DATA"), "donor"), Invite: invite, DiskBytes: *diskBytes,
		Edge: liar.Wrap(bare{}, scenario.Misbehaviour(*misbehaviour), models), Log: slog.Default(),
	})
	if err != nil {
		log.Fatal(err)
	}
	started.Store(n)
	<-n.Done()
	log.Fatal(n.Close())
}

// bare is a network.Edge that leaves the real network as it is.
type bare struct{}

func (bare) Connect(context.Context, network.Attempt) error            { return nil }
func (bare) Observe(_ wire.PeerID, addr netip.AddrPort) netip.AddrPort { return addr }
func (bare) Wrap(c network.Conn, _ network.Info) network.Conn          { return c }
