//go:build linux

package link

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

const sharedFile = "links"

// shared is the memory that all processes of a run map. It holds no pointers.
type shared struct {
	*settings
	nodes []node
	// mailboxes has one entry for each node. They lie apart from nodes, so that a process touches only its own mailbox's pages.
	mailboxes []mailbox
	mapping   []byte
}

// settings are the values in shared memory that apply to every node's link.
type settings struct {
	seed  int64
	scale float64
	// limited means that the run's clock has started, so the links' rates and delays are in force.
	limited atomic.Bool
	_       [44]byte
}

// The directions of a link.
const (
	up = iota
	down
)

// node is what all may know of one node. Only the runner writes it, except for
// peer, which the node fills in before it meets anyone.
type node struct {
	// peer holds the start of the node's public key, as peerTag returns it.
	peer atomic.Uint64
	// delay is the one-way delay of the node's link.
	delay           time.Duration
	cone, symmetric bool
	isDonor         bool
	isSeed          bool

	// life is raised each time that the node's process starts or ends, so it is odd while the process runs.
	life   atomic.Uint32
	paused atomic.Bool
	// side says which side of the network partitions the node is on. Two nodes reach each other only if their sides are equal.
	side atomic.Uint64
	// bytesPerS holds the rates of the node's uplink and downlink.
	bytesPerS [2]atomic.Int64
	// waiting holds how many connections have bytes queued for the node's uplink, and for its downlink.
	waiting [2]atomic.Int32

	// These are the rates of the node's calibration.Governors, up and down.
	allowedBytesPerS, capacityBytesPerS [2]atomic.Int64
}

// mailbox holds the two queues by which one node and the arbiter talk.
type mailbox struct {
	segments ring[segment]
	notices  ring[notice]
	// woken means that the node has been woken, and has yet to read its notices.
	woken atomic.Bool
	lag   histogram
}

// segment tells the arbiter of some frames that a node has written.
type segment struct {
	conn  uint64
	route route
	// at is when the frames were written.
	at time.Duration
	// end is how many bytes have been written to the connection, up to and including these frames.
	end  int64
	size size
	// blocked means that the Write is waiting for a notice of the kind admitted.
	blocked bool
	// last means that the writer has closed the connection.
	last bool
}

// notice tells a node that something has happened on one of its connections.
type notice struct {
	conn uint64
	kind noticeKind
	// due is when the event happened on the emulated link.
	due   time.Duration
	value int64
}

type noticeKind uint8

const (
	// arrived means that the node may now have read as many bytes of the connection, in all, as the notice's value says.
	arrived noticeKind = iota
	// ended means that the last bytes have arrived, and the other end has closed. The notice's value is the total of bytes.
	ended
	// admitted means that a blocked Write may return. The notice's value is how many nanoseconds the queue will take to empty.
	admitted
)

func sharedBytes(nodes int) int {
	return int(unsafe.Sizeof(settings{})) + nodes*int(unsafe.Sizeof(node{})+unsafe.Sizeof(mailbox{}))
}

// createShared makes zeroed shared memory for the given number of nodes.
func createShared(dir string, nodes int) (*shared, error) {
	path := filepath.Join(dir, sharedFile)
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		return nil, err
	}
	if err := os.Truncate(path, int64(sharedBytes(nodes))); err != nil {
		return nil, err
	}
	return openShared(dir)
}

func openShared(dir string) (*shared, error) {
	f, err := os.OpenFile(filepath.Join(dir, sharedFile), os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return nil, err
	}
	mem, err := unix.Mmap(int(f.Fd()), 0, int(info.Size()), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("mapping %s: %w", f.Name(), err)
	}
	n := (len(mem) - sharedBytes(0)) / (sharedBytes(1) - sharedBytes(0))
	head, rest := castArray[settings](mem, 1)
	nodes, rest := castArray[node](rest, n)
	mailboxes, _ := castArray[mailbox](rest, n)
	return &shared{settings: &head[0], nodes: nodes, mailboxes: mailboxes, mapping: mem}, nil
}

// castArray reads the start of mem as n values of type T.
func castArray[T any](mem []byte, n int) (values []T, rest []byte) {
	first := (*T)(unsafe.Pointer(unsafe.SliceData(mem)))
	return unsafe.Slice(first, n), mem[n*int(unsafe.Sizeof(*first)):]
}

func (s *shared) unmap() error { return unix.Munmap(s.mapping) }

// peerTag is enough of a key to tell the nodes of one run apart.
func peerTag(peer wire.PeerID) uint64 { return binary.BigEndian.Uint64(peer[:]) }

// find returns the number of the node whose key is peer.
func (s *shared) find(peer wire.PeerID) (id int32, ok bool) {
	tag := peerTag(peer)
	for i := range s.nodes {
		if s.nodes[i].peer.Load() == tag && tag != 0 {
			return int32(i), true
		}
	}
	return 0, false
}
