//go:build linux

package virtual

import (
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/kestrel-commons/kestrel/lab/packetlink"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

const (
	sharedFile = "wires"

	// arenaBytes bounds what all the nodes send in one window. Only the part that is used takes memory.
	arenaBytes = 8 << 30
	// blockBytes is how much of an arena a sender takes at a time.
	blockBytes = 32 << 10

	cacheLineBytes = 64
)

// shared is the memory that the runner and all the nodes map. The runner writes it between windows, and
// during one each node writes its own site. Only atomic fields are written by several.
type shared struct {
	memory []byte
	*header
	sites []site
	// unpunchable has a byte for each ordered pair of nodes, which is 1 if no hole can be punched between them.
	unpunchable []byte
	// arenas hold the packets that were sent in the even windows and in the odd ones.
	arenas [2][]byte
}

type header struct {
	nodes int
	// window counts the windows. The present one lasts from from to until.
	window      uint64
	from, until time.Duration

	_    [cacheLineBytes]byte
	rota rota
	// arenaUsed is how much of this window's arena has been taken.
	arenaUsed atomic.Uint64
	_         [cacheLineBytes]byte
}

// site is one node's place on the network.
type site struct {
	nat       [16]byte
	isChatter bool
	tcpOnly   bool
	live      bool
	paused    bool
	// uplinkOf is the node whose uplink carries this one's packets. It is usually the node itself.
	uplinkOf int32
	// side says which side of the network partitions the site is on. Two sites reach each other only if their sides are equal.
	side atomic.Uint64

	// inboxes hold, for each arena, the offset of the packet that was last left there for this site, or zero.
	inboxes [2]atomic.Uint64
	meter   packetlink.Meter
	_       [cacheLineBytes]byte

	// duty is idle, queued or awake. The node sleeps on it.
	duty atomic.Uint32
	// inRota is the node whose place in the rota is this site's number.
	inRota int
	// next is when the node next has work, apart from its inbox.
	next time.Duration
	// orders and notes count the messages that the runner has sent to the node's process, and that it has sent back.
	orders, notes int

	up, down packetlink.Queue
	_        [cacheLineBytes]byte
}

// carries reports whether the site's firewall lets a packet through.
func (s *site) carries(e *envelope) bool { return e.isTCP || !s.tcpOnly }

func (s *site) setNAT(nat scenario.NAT) { copy(s.nat[:], nat) }
func (s *site) natKind() scenario.NAT   { return scenario.NAT(unix.ByteSliceToString(s.nat[:])) }

// layout returns the offsets of the parts of the shared memory that follow its header.
func layout(nodes int) (sites, unpunchable, arenas int) {
	sites = int(unsafe.Sizeof(header{}))
	unpunchable = sites + nodes*int(unsafe.Sizeof(site{}))
	return sites, unpunchable, roundUp(unpunchable+nodes*nodes, blockBytes)
}

func roundUp[N ~int | ~int64](n, unit N) N { return (n + unit - 1) / unit * unit }

func createShared(dir string, nodes int) (*shared, error) {
	file, err := os.Create(filepath.Join(dir, sharedFile))
	if err != nil {
		return nil, err
	}
	_, _, arenas := layout(nodes)
	_, err = file.Write(bytesOf(&header{nodes: nodes}))
	if err := errors.Join(err, file.Truncate(int64(arenas)+2*arenaBytes), file.Close()); err != nil {
		return nil, err
	}
	return openShared(dir)
}

func openShared(dir string) (*shared, error) {
	file, err := os.OpenFile(filepath.Join(dir, sharedFile), os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	memory, err := unix.Mmap(int(file.Fd()), 0, int(info.Size()), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, os.NewSyscallError("mmap", err)
	}
	s := &shared{memory: memory, header: at[header](memory, 0)}
	sites, unpunchable, arenas := layout(s.nodes)
	s.sites = unsafe.Slice(at[site](memory, sites), s.nodes)
	s.unpunchable = memory[unpunchable:arenas]
	half := (len(memory) - arenas) / 2
	s.arenas = [2][]byte{memory[arenas:][:half], memory[arenas+half:]}
	return s, nil
}

// at returns the value that lies at an offset in memory. T must hold no pointer.
func at[T any](memory []byte, offset int) *T { return (*T)(unsafe.Pointer(&memory[offset])) }

// bytesOf returns the memory of a value that holds no pointer.
func bytesOf[T any](v *T) []byte { return unsafe.Slice((*byte)(unsafe.Pointer(v)), unsafe.Sizeof(*v)) }
