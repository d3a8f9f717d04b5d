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
	// Token is the token of the call that a callBack answers. For other protocols it is a random id of the Conn.
	Token uint64
	// Target is the peer that a circuitHop asks the relay to connect to.
	Target wire.PeerID
	// Caller is the first address of the calling peer's subnet. It is set only for circuitStop.
	Caller [16]byte
}

// send writes the opening to a stream, and aborts the stream if that fails.
func (o opening) send(p *transport.Stream) error {
	// A new stream's buffer is empty, so this cannot block.
	err := binary.Write(p, binary.BigEndian, o)
	if err != nil {
		p.Abort()
	}
	return err
}

// awaitOpening waits for the other end's opening.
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
		return opening{}, fmt.Errorf("%w: opening with the flag %d, which is neither true nor false", wire.ErrMalformed, flag)
	}
	if o.Path > Relayed {
		return opening{}, fmt.Errorf("%w: a stream's opening header names the unknown path %d", wire.ErrMalformed, uint8(o.Path))
	}
	return o, nil
}
