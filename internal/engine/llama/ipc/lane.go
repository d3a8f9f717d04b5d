package ipc

import (
	"encoding/binary"
	"errors"
	"io"
)

// Lanes is how many slices are verified and copied at once. One core does that
// more slowly than a disk reads.
const Lanes = 4

// ErrNoSlices reports that the parent cannot supply the rest of a Need. The parent knows why.
var ErrNoSlices = errors.New("the slices could not be had")

// SendPiece writes verified bytes to a lane, after their length. The piece must not be empty.
// Errors are ignored, since they mean that the child is dead, which its events show.
func SendPiece(lane io.Writer, piece []byte) {
	_, _ = lane.Write(binary.LittleEndian.AppendUint32(nil, uint32(len(piece))))
	_, _ = lane.Write(piece)
}

// SendFailure writes a length of zero, which stands for all that a lane has yet to carry of a Need.
func SendFailure(lane io.Writer) { _, _ = lane.Write(make([]byte, 4)) }

// LaneReader reads the pieces on a lane as one stream of bytes.
type LaneReader struct {
	Lane io.Reader
	// unreadBytes is what is left of the current piece.
	unreadBytes int
}

// Read returns ErrNoSlices where the parent sent a failure, or has gone.
func (r *LaneReader) Read(p []byte) (int, error) {
	if r.unreadBytes == 0 {
		var length uint32
		if err := binary.Read(r.Lane, binary.LittleEndian, &length); err != nil || length == 0 {
			return 0, ErrNoSlices
		}
		r.unreadBytes = int(length)
	}
	n, err := r.Lane.Read(p[:min(len(p), r.unreadBytes)])
	r.unreadBytes -= n
	if err != nil {
		return n, ErrNoSlices
	}
	return n, nil
}
