package audit

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const weights = "aaaabbbbcc"

func frames(messages ...wire.Message) (buf []byte) {
	for _, m := range messages {
		buf = wire.Append(buf, m)
	}
	return buf
}

// judgeSecond judges an answer to a challenge for the second chunk of weights.
func judgeSecond(answer []byte) error {
	return judge(wire.NewReader(bytes.NewReader(answer)), manifest.Cut([]byte(weights), 4).Slice(), 1)
}

func chunk(data string) *wire.Chunks { return &wire.Chunks{First: 1, Count: 1, Data: []byte(data)} }

func TestJudge(t *testing.T) {
	hashes := &wire.Hashes{Data: manifest.Cut([]byte(weights), 4).Bytes()}
	forged := &wire.Hashes{Data: manifest.Cut([]byte("aaaaXXXXcc"), 4).Bytes()}
	right := frames(hashes, chunk("bbbb"))
	if err := judgeSecond(right); err != nil {
		t.Errorf("the right answer: %v", err)
	}
	for name, c := range map[string]struct {
		answer []byte
		lie    bool
	}{
		"another chunk":           {frames(hashes, chunk("aaaa")), true},
		"a short chunk":           {frames(hashes, chunk("bbb")), true},
		"an empty chunk":          {frames(hashes, chunk("")), true},
		"a long chunk":            {frames(hashes, chunk("bbbbcc")), true},
		"hashes to suit":          {frames(forged, chunk("XXXX")), true},
		"only hashes":             {frames(hashes, hashes), true},
		"no hashes":               {frames(chunk("bbbb")), true},
		"a refusal":               {frames(&wire.Refuse{}), true},
		"busy":                    {frames(&wire.Refuse{Busy: true}), false},
		"nothing":                 {nil, false},
		"a connection that broke": {slices.Clone(right[:len(right)-1]), false},
	} {
		if err := judgeSecond(c.answer); err == nil || errors.Is(err, ErrDisproved) != c.lie {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func FuzzJudge(f *testing.F) {
	f.Add(frames(&wire.Hashes{Data: manifest.Cut([]byte(weights), 4).Bytes()}, chunk("bbbb")))
	f.Fuzz(func(t *testing.T, answer []byte) {
		if judgeSecond(answer) == nil && !bytes.Contains(answer, []byte("bbbb")) {
			t.Error("an answer without the chunk was accepted")
		}
	})
}
