package transport

import (
	"cmp"
	"crypto/tls"
	"net"
	"sync"
)

const (
	// tlsRecordBytes is the most data in one TLS record.
	tlsRecordBytes = 16 << 10
	// gatherBytes is the most data that is handed to the kernel at once. It is as much as the kernel sends as one packet,
	// where the network card does the cutting.
	gatherBytes = 64 << 10
)

// A scratch has room for gatherBytes, with their headers.
type scratch [gatherBytes + 1<<10]byte

// scratchPool lends memory for the time of one write, so that an idle connection holds none.
var scratchPool = sync.Pool{New: func() any { return new(scratch) }}

// A burstScratch has room for a frame of one TLS record's length, as most bursts on a home link are.
type burstScratch [frameHeaderBytes + tlsRecordBytes]byte

var burstPool = sync.Pool{New: func() any { return new(burstScratch) }}

// A gatheringTLS is a TLS connection that passes on several records in one write. Package tls makes a system call for each
// record, and the kernel's work for each call is more than the encryption.
type gatheringTLS struct {
	*tls.Conn
	records *recordGatherer
	// writing is locked for the time of a Write, so that one does not return while another holds its records.
	writing sync.Mutex
}

func (c *gatheringTLS) Write(b []byte) (written int, _ error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	for len(b)-written > tlsRecordBytes {
		part := b[written:min(len(b), written+gatherBytes)]
		if err := c.writeGathered(part); err != nil {
			return written, err
		}
		written += len(part)
	}
	n, err := c.Conn.Write(b[written:])
	return written + n, err
}

func (c *gatheringTLS) writeGathered(b []byte) error {
	buf := scratchPool.Get().(*scratch)
	defer scratchPool.Put(buf)
	c.records.begin(buf[:0])
	_, err := c.Conn.Write(b)
	return cmp.Or(c.records.flush(), err)
}

// A recordGatherer is the connection below a gatheringTLS. It is safe for concurrent use, since TLS may write while it reads.
type recordGatherer struct {
	net.Conn

	mu sync.Mutex
	// gathered holds the records since begin, and is nil while they are passed on at once.
	gathered []byte
	// err is the error of a flush that failed. TLS has counted its records as sent, so no more may follow.
	err error
}

func (g *recordGatherer) begin(buf []byte) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.gathered = buf
}

func (g *recordGatherer) Write(b []byte) (int, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case g.err != nil:
		return 0, g.err
	case g.gathered == nil:
		return g.Conn.Write(b)
	}
	g.gathered = append(g.gathered, b...)
	return len(b), nil
}

func (g *recordGatherer) flush() error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.gathered) > 0 {
		_, g.err = g.Conn.Write(g.gathered)
	}
	g.gathered = nil
	return g.err
}
