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
	nodes     []node
	mailboxes []mailbox // apart from nodes, so that a process touches only its own
	mapping   []byte
}

// settings hold for the whole run.
type settings struct {
	seed    int64
	scale   float64
	limited atomic.Bool // the clock has started
	kind    Kind
	_       [43]byte
}

// The directions of a link.
const (
	up = iota
	down
)

// node is what all may know of one node. Only the runner writes it, except for
// peer, which the node fills in before it meets anyone.
type node struct {
	peer            atomic.Uint64 // see peerTag
	delay           time.Duration // one way
	buffer          time.Duration
	loss            float64 // the share of packets, in each direction
	cone, symmetric bool
	isDonor         bool
	isSeed          bool

	life      atomic.Uint32 // goes up at each start and each death: odd while it runs
	paused    atomic.Bool
	side      atomic.Uint64   // nodes reach each other if theirs are equal
	bytesPerS [2]atomic.Int64 // up and down
	waiting   [2]atomic.Int32 // connections with bytes to send, up and down

	// These are the rates of the node's calibration.Governors, up and down.
	allowedBytesPerS, capacityBytesPerS [2]atomic.Int64
}

// mailbox is the private line between a node and the arbiter.
type mailbox struct {
	parcels ring[parcel]
	notices ring[notice]
	rung    atomic.Bool // the node's bell has rung, and it has yet to look
	lag     histogram
}

// parcel tells the arbiter of some frames that a node has written.
type parcel struct {
	conn    uint64
	route   route
	at      time.Duration // when they were written
	end     int64         // the connection's bytes up to and including them
	size    size
	warm    float32 // the cost of what the connection had been given before, since it was last cold
	blocked bool    // the writer waits for an admitted notice
	last    bool    // the writer has closed the connection
}

// notice tells a node that something has happened on one of its connections.
type notice struct {
	conn  uint64
	kind  noticeKind
	due   time.Duration // when it happened
	value int64
}

type noticeKind uint8

const (
	arrived  noticeKind = iota // value bytes in all may be read
	ended                      // as arrived, and the other end has closed
	admitted                   // Write may return: the queue would empty in value nanoseconds
)

func sharedBytes(nodes int) int {
	return int(unsafe.Sizeof(settings{})) + nodes*int(unsafe.Sizeof(node{})+unsafe.Sizeof(mailbox{}))
}

// createShared makes the memory for so many nodes, all zero.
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
	head, rest := carve[settings](mem, 1)
	nodes, rest := carve[node](rest, n)
	mailboxes, _ := carve[mailbox](rest, n)
	return &shared{settings: &head[0], nodes: nodes, mailboxes: mailboxes, mapping: mem}, nil
}

// carve reads the start of mem as n values of type T.
func carve[T any](mem []byte, n int) (values []T, rest []byte) {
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
