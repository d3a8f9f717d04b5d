package network

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/kestrel-commons/kestrel/internal/network/transport"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// An opening is the header that starts every stream and says what it is for. It gets no answer, so
// it costs no round trip: a peer that does not want the stream closes it.
type opening struct {
	Protocol Protocol
	Path     Path
	// Probes asks the governors at both ends to measure the path's delay by probing each other.
	Probes bool
	// Token identifies the request for a connection that this stream answers, if the stream was dialled back.
	// On a lane it names the connection that the lane is for. Otherwise it is a random id of the connection.
	Token uint64
	// Target is the peer that the caller asks a relay to connect it to. It is set only on the first leg of a
	// relayed connection.
	Target wire.PeerID
	// Caller is the first address of the calling peer's subnet. It is set only on the second leg of a relayed
	// connection, from the relay to the peer that is called.
	Caller [16]byte
}

// send writes the opening to a stream, and aborts the stream if that fails.
func (o opening) send(p *transport.Stream) error {
	// The write cannot block, because a new stream's buffer is empty.
	err := binary.Write(p, binary.BigEndian, o)
	if err != nil {
		p.Abort()
	}
	return err
}

// awaitOpening waits for the header with which the other end starts a stream, which says what the stream is for.
func awaitOpening(ctx context.Context, p *transport.Stream) (opening, error) {
	ctx, cancel := context.WithTimeout(ctx, transport.HandshakeTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, p.Abort)()
	return readOpening(p)
}

func readOpening(r io.Reader) (opening, error) {
	var o opening
	var raw bytes.Buffer
	if err := binary.Read(io.TeeReader(r, &raw), binary.BigEndian, &o); err != nil {
		return opening{}, err
	}
	const probesOffset = 2
	if flag := raw.Bytes()[probesOffset]; flag > 1 {
		return opening{}, fmt.Errorf("%w: a stream's opening header has %d for a flag that must be 0 or 1", wire.ErrMalformed, flag)
	}
	if o.Path > Relayed {
		return opening{}, fmt.Errorf("%w: a stream's opening header names the unknown path %d", wire.ErrMalformed, uint8(o.Path))
	}
	return o, nil
}
