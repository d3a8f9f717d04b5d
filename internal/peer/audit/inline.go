package audit

import (
	"io"

	"github.com/kestrel-commons/kestrel/internal/model/metadata"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A peer behind NAT cannot be dialled for an audit while no tracker answers. It can be audited on a connection that it has made.

// ExamineInline is like Examine, for the peer at the other end of an open stream. There may be no samples.
func ExamineInline(w io.Writer, r *wire.Reader, samples []Sample) error {
	m := newChallenge(Claim{Samples: samples}, false)
	if err := wire.Write(w, m); err != nil {
		return err
	}
	for i, s := range samples {
		if _, err := checkAnswer(r, s, m.Spots[i].Offset, false); err != nil {
			return err
		}
	}
	return nil
}

// AnswerInline returns the answer to a challenge of ExamineInline. The caller must limit how much it is asked.
func AnswerInline(meta *metadata.Store, holdings store.Reader, c *wire.Challenge) (messages []wire.Message) {
	p := &prover{meta: meta, holdings: holdings}
	for _, spot := range c.Spots {
		slice, _ := meta.Slice(spot.Ref) // An unknown slice is not held.
		made, err := p.prove(slice, spot.Offset)
		if err != nil {
			return append(messages, &wire.Refuse{Ref: spot.Ref})
		}
		messages = append(messages, made.messages(slice, spot)...)
	}
	return messages
}
