package transport

import (
	"encoding/binary"
	"time"

	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"
)

// maxCoalescedBytes is the most that the kernel hands over as one datagram.
const maxCoalescedBytes = 64 << 10

// A coalescedReader reads a socket on which the kernel joins each sender's packets (UDP_GRO), and cuts them apart again.
// Some fifty packets then cross the kernel for the cost of one.
type coalescedReader struct {
	batch  *receiveBatch
	joined [maxReceiveBatch]ipv4.Message
	// count is how many of joined the last system call filled. The next packet is at offset in the one at index.
	count, index, offset int
	// arrivals holds the time at which each packet of the last read arrived.
	arrivals [maxReceiveBatch]time.Time
}

func newCoalescedReader(batch *receiveBatch) *coalescedReader {
	r := &coalescedReader{batch: batch}
	for i := range r.joined {
		r.joined[i] = ipv4.Message{Buffers: [][]byte{make([]byte, maxCoalescedBytes)}, OOB: make([]byte, maxControlBytes)}
	}
	return r
}

// read is like receiveBatch.read.
func (r *coalescedReader) read(fd int, messages []ipv4.Message) (n int, err error) {
	for n < min(len(messages), maxReceiveBatch) {
		if r.index == r.count {
			r.index = 0
			r.count, err = r.batch.read(fd, r.joined[:])
		}
		if err != nil {
			break
		}
		r.arrivals[n] = r.batch.arrivals[r.index]
		r.cut(&messages[n])
		n++
	}
	if n > 0 {
		return n, nil
	}
	return 0, err
}

// cut copies the next packet into a message.
func (r *coalescedReader) cut(to *ipv4.Message) {
	from := &r.joined[r.index]
	packetBytes := from.N
	controls := from.OOB[:from.NN]
	// The kernel puts the packets' size before the control messages of IP.
	if len(controls) > 0 {
		header, body, others, err := unix.ParseOneSocketControlMessage(controls)
		if isSize := err == nil && header.Level == unix.SOL_UDP && header.Type == unix.UDP_GRO; isSize {
			packetBytes = int(binary.NativeEndian.Uint32(body))
			controls = others
		}
	}
	end := min(r.offset+packetBytes, from.N)
	to.N = copy(to.Buffers[0], from.Buffers[0][r.offset:end])
	to.NN = copy(to.OOB, controls)
	to.Addr = from.Addr
	to.Flags = from.Flags
	r.offset = end
	if end == from.N {
		r.index++
		r.offset = 0
	}
}
