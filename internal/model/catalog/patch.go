package catalog

import (
	"bytes"
	"compress/flate"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/secure-systems-lab/go-securesystemslib/dsse"
)

// A patch turns one signed catalogue into another, byte for byte, so that a short change to a long catalogue travels as a
// short message. It proves nothing: its result must be verified like any other envelope.
//
// A patch is the new envelope with a list of steps in place of the payload. Each step is three uvarints and some bytes:
// the offset and the length of a run to copy from the old payload, and the length of the new bytes that follow that run.

// ErrBadPatch means that a patch is malformed, or was not made for the catalogue that it was applied to.
var ErrBadPatch = errors.New("the change to the catalogue does not fit the catalogue that this node has")

// blockBytes is the length of the pieces of the old payload that are looked for in the new one.
const blockBytes = 32

// Diff returns a patch that turns the envelope from into the envelope to, or nil if it cannot make one.
func Diff(from, to []byte) []byte {
	_, old, oldErr := openEnvelope(from)
	e, next, nextErr := openEnvelope(to)
	if oldErr != nil || nextErr != nil {
		return nil
	}
	patch := withPayload(e, stepsBetween(old, next))
	// Whoever passed the envelope on may have written its JSON in another way.
	if result, err := Patch(from, patch); err != nil || !bytes.Equal(result, to) {
		return nil
	}
	return patch
}

func stepsBetween(old, next []byte) (steps []byte) {
	offsets := make(map[[blockBytes]byte]int)
	for at := len(old) - len(old)%blockBytes - blockBytes; at >= 0; at -= blockBytes {
		offsets[[blockBytes]byte(old[at:])] = at
	}
	// find returns where old has the block with which rest begins.
	find := func(rest []byte) (offset int, found bool) {
		if len(rest) >= blockBytes {
			offset, found = offsets[[blockBytes]byte(rest)]
		}
		return offset, found
	}
	for len(next) > 0 {
		offset, found := find(next)
		copied := 0
		for found && offset+copied < len(old) && copied < len(next) && old[offset+copied] == next[copied] {
			copied++
		}
		end := copied
		for ; end < len(next); end++ {
			if _, found := find(next[end:]); found {
				break
			}
		}
		for _, n := range []int{offset, copied, end - copied} {
			steps = binary.AppendUvarint(steps, uint64(n))
		}
		steps = append(steps, next[copied:end]...)
		next = next[end:]
	}
	return steps
}

// Patch returns the envelope that a patch makes of the envelope from.
func Patch(from, patch []byte) ([]byte, error) {
	_, old, oldErr := openEnvelope(from)
	e, steps, patchErr := openEnvelope(patch)
	if oldErr != nil || patchErr != nil {
		return nil, ErrBadPatch
	}
	var next []byte
	for len(steps) > 0 {
		var numbers [3]int
		for i := range numbers {
			n, width := binary.Uvarint(steps)
			if width <= 0 || n > MaxBytes {
				return nil, ErrBadPatch
			}
			numbers[i] = int(n)
			steps = steps[width:]
		}
		offset := numbers[0]
		copied := numbers[1]
		added := numbers[2]
		inBounds := offset+copied <= len(old) && added <= len(steps) && len(next)+copied+added <= MaxBytes
		if !inBounds {
			return nil, ErrBadPatch
		}
		next = append(append(next, old[offset:offset+copied]...), steps[:added]...)
		steps = steps[added:]
	}
	return withPayload(e, next), nil
}

func openEnvelope(envelope []byte) (e dsse.Envelope, payload []byte, err error) {
	if err := json.Unmarshal(envelope, &e); err != nil {
		return e, nil, err
	}
	payload, err = e.DecodeB64Payload()
	return e, payload, err
}

func withPayload(e dsse.Envelope, payload []byte) []byte {
	e.Payload = base64.StdEncoding.EncodeToString(payload)
	envelope, _ := json.Marshal(e) // An envelope has only strings.
	return envelope
}

// Pack returns an envelope in fewer bytes, or nil if it cannot. That is the envelope without its payload, a
// new line, and the payload, compressed with DEFLATE.
func Pack(envelope []byte) []byte {
	e, payload, err := openEnvelope(envelope)
	if err != nil || !bytes.Equal(withPayload(e, payload), envelope) {
		return nil
	}
	var packed bytes.Buffer
	w, _ := flate.NewWriter(&packed, flate.DefaultCompression) // The level is valid, and a buffer takes every write.
	_, _ = w.Write(append(append(withPayload(e, nil), '\n'), payload...))
	_ = w.Close()
	return packed.Bytes()
}

// Unpack returns the envelope that Pack was given. It must be verified like any other.
func Unpack(packed []byte) ([]byte, error) {
	raw, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(packed)), MaxBytes))
	head, payload, _ := bytes.Cut(raw, []byte("\n"))
	e, _, headErr := openEnvelope(head)
	if err := errors.Join(err, headErr); err != nil {
		return nil, fmt.Errorf("the packed catalogue is malformed: %w", err)
	}
	return withPayload(e, payload), nil
}
