package audit

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// weights is a slice with its bytes.
type weights struct {
	data   []byte
	hashes manifest.ChunkHashes
}

func newWeights(seed byte, size, chunkBytes int) weights {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return weights{data, manifest.Cut(data, chunkBytes)}
}

func (w weights) prove(offset int) proof {
	s := w.hashes.Slice()
	start, length := s.Span(offset/s.ChunkBytes, 1)
	return prove(w.hashes, w.data[start:start+length], offset)
}

func (w weights) judge(answer []byte, offset int) error {
	_, err := checkAnswer(wire.NewReader(bytes.NewReader(answer)), Sample{Slice: w.hashes.Slice()}, offset, false)
	return err
}

func frames(messages ...wire.Message) (buf []byte) {
	for _, m := range messages {
		buf = wire.Append(buf, m)
	}
	return buf
}

func answer(path, leaf []byte) []byte {
	return frames(&wire.Hashes{Data: path}, &wire.Chunks{Count: 1, Data: leaf})
}

func TestEveryShapeOfSliceHasSmallProofs(t *testing.T) {
	for _, shape := range []struct{ size, chunkBytes int }{
		{1, 1}, {21_300, 262}, {1024, 1024}, {1025, 4096}, {100_000, 3000},
		{21_300_000, manifest.DefaultChunkBytes},
		{manifest.MaxChunks * manifest.DefaultChunkBytes, manifest.DefaultChunkBytes},
	} {
		w := newWeights(1, shape.size, shape.chunkBytes)
		for _, offset := range []int{0, shape.size / 3, min(shape.chunkBytes, shape.size) - 1, shape.size - 1} {
			p := w.prove(offset)
			sent := answer(p.path, p.leaf)
			if err := w.judge(sent, offset); err != nil || len(sent) > 3000 {
				t.Errorf("%+v at %d: %d bytes, %v", shape, offset, len(sent), err)
			}
		}
	}
}

func TestJudge(t *testing.T) {
	const size, chunkBytes, offset = 300_000, 4096, 200_000
	w := newWeights(1, size, chunkBytes)
	right := w.prove(offset)
	forged := newWeights(2, size, chunkBytes).prove(offset)
	nextLeaf := w.prove(offset - LeafBytes)
	nextChunk := w.prove(offset + chunkBytes)
	flipped := slices.Clone(right.leaf)
	flipped[0] ^= 1
	whole := answer(right.path, right.leaf)

	for name, c := range map[string]struct {
		answer []byte
		lie    bool
	}{
		"another leaf":            {answer(nextLeaf.path, nextLeaf.leaf), true},
		"another chunk":           {answer(nextChunk.path, nextChunk.leaf), true},
		"one wrong bit":           {answer(right.path, flipped), true},
		"a short leaf":            {answer(right.path, right.leaf[:LeafBytes-1]), true},
		"an empty leaf":           {answer(right.path, nil), true},
		"a long leaf":             {answer(right.path, append(slices.Clone(right.leaf), 0)), true},
		"hashes to suit":          {answer(forged.path, forged.leaf), true},
		"only hashes":             {frames(&wire.Hashes{Data: right.path}, &wire.Hashes{Data: right.path}), true},
		"no hashes":               {frames(&wire.Chunks{Count: 1, Data: right.leaf}), true},
		"a refusal":               {frames(&wire.Refuse{}), true},
		"busy":                    {frames(&wire.Refuse{Busy: true}), false},
		"nothing":                 {nil, false},
		"a connection that broke": {whole[:len(whole)-1], false},
	} {
		if err := w.judge(c.answer, offset); err == nil || errors.Is(err, ErrDisproved) != c.lie {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func FuzzJudge(f *testing.F) {
	const offset = 5000
	w := newWeights(1, 10_000, 4096)
	right := w.prove(offset)
	f.Add(answer(right.path, right.leaf))
	f.Fuzz(func(t *testing.T, sent []byte) {
		// A sender may put the start of the leaf with the path, but it must send all of it.
		if w.judge(sent, offset) == nil && !bytes.Contains(payload(sent), right.leaf) {
			t.Error("an answer without the leaf was accepted")
		}
	})
}

// payload joins the data in an answer's messages.
func payload(answer []byte) (data []byte) {
	for r := wire.NewReader(bytes.NewReader(answer)); ; {
		m, err := r.Read()
		if err != nil {
			return data
		}
		switch m := m.(type) {
		case *wire.Hashes:
			data = append(data, m.Data...)
		case *wire.Chunks:
			data = append(data, m.Data...)
		}
	}
}

func BenchmarkProve(b *testing.B) {
	w := newWeights(1, 21_300_000, manifest.DefaultChunkBytes)
	for b.Loop() {
		w.prove(10_000_000)
	}
}

func BenchmarkJudge(b *testing.B) {
	w := newWeights(1, 21_300_000, manifest.DefaultChunkBytes)
	p := w.prove(10_000_000)
	for b.Loop() {
		if !p.proves(w.hashes.Slice(), 10_000_000) {
			b.Fatal("not proved")
		}
	}
}

// A donor whose proofs had another form would fail every audit by an older tracker.
func TestAProofsBytesArePinned(t *testing.T) {
	p := newWeights(1, 100_000, 8192).prove(50_000)
	if got, want := manifest.Sum(slices.Concat(p.path, p.leaf)).String()[:16], "9e972e0012c39a78"; got != want {
		t.Errorf("a proof hashes to %s, and no longer to %s", got, want)
	}
}

// Earlier builds have the same limit, so it cannot be raised.
func TestTheLongestChallengeWithHashesIsAccepted(t *testing.T) {
	c := &wire.Challenge{Keeper: true, Whole: true, Hashes: make([]manifest.Hash, wire.MaxHashedSpots)}
	for range wire.MaxHashedSpots {
		c.Spots = append(c.Spots, wire.Spot{Ref: manifest.Ref{Model: math.MaxUint64, Index: math.MaxUint32}, Offset: math.MaxInt32})
	}
	if _, err := wire.ReadOne[*wire.Challenge](bytes.NewReader(wire.Append(nil, c)), maxChallengeBytes); err != nil {
		t.Error(err)
	}
}
