//go:build linux

package run

import (
	"net/netip"
	"os/exec"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network/loopback"
	"github.com/kestrel-commons/kestrel/lab/link"
	"github.com/kestrel-commons/kestrel/lab/plan"
)

// Fabric connects the nodes of a run, and counts what passes between them. Its
// methods take the plan's node IDs. Reported is called beside the others.
type Fabric interface {
	// Listen is the address at which a node listens, and is dialled if it can be.
	Listen(id int) netip.AddrPort
	// Command returns a command that runs argv where the node is.
	Command(id int, argv []string) *exec.Cmd

	// StartClock ends the start phase: limits come into force, and counts restart.
	StartClock()
	// Start comes before each start of a node's process.
	Start(id int)
	// Silence makes a node's connections go quiet, with no reset. It comes
	// before a kill, and after any exit.
	Silence(id int)
	// SetPaused says whether a node's process is stopped.
	SetPaused(id int, paused bool)
	// Slow sets a node's rates to factor times the plan's.
	Slow(id int, factor float64)
	// Cut lets the nodes reach only each other until heal is called.
	Cut(ids []int) (heal func())

	// Counts returns what a node's link has carried.
	Counts(id int) link.Counts
	// Queues returns what the queues of a node's link have done, if it has any.
	Queues(id int) link.Queues
	// DistinctSent returns how much of each slice a node has sent at least once.
	DistinctSent(id int) map[manifest.Ref]int64
	// Assigned returns the slices that any tracker has asked a donor to fetch.
	Assigned(id int) map[manifest.Ref]bool
	// Reported returns a test of whether a donor has reported a slice.
	Reported(id int) func(manifest.Ref) bool
	// Lag is the p99 lateness of the links' timers.
	Lag() time.Duration

	Close() error
}

// emulated is the Fabric of package link.
type emulated struct {
	*link.Net
	port uint16
}

// Emulate makes emulated links for a plan, with their shared state in the new folder dir.
func Emulate(dir string, p *plan.Plan) (Fabric, error) {
	// All runs use the same addresses, so those that overlap need different ports.
	free, err := loopback.FreeAddr()
	if err != nil {
		return nil, err
	}
	net, err := link.Create(dir, p)
	if err != nil {
		return nil, err
	}
	return emulated{net, netip.MustParseAddrPort(free).Port()}, nil
}

func (e emulated) Listen(id int) netip.AddrPort { return netip.AddrPortFrom(link.Addr(id), e.port) }

func (emulated) Queues(int) link.Queues { return link.Queues{} }

func (emulated) Command(_ int, argv []string) *exec.Cmd { return exec.Command(argv[0], argv[1:]...) }

func (e emulated) Reported(id int) func(manifest.Ref) bool {
	reported, _ := e.Net.Reported(id) // If the reports cannot be read, the donor's copies do not count.
	return func(ref manifest.Ref) bool { return reported[ref] }
}
