package gguf

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"strings"
	"testing"
)

func sample(tb testing.TB, extra ...KV) (*Header, []byte) {
	tb.Helper()
	metadata := append(Metadata{
		{"u8", uint8(1)}, {"i8", int8(-2)}, {"u16", uint16(3)}, {"i16", int16(-4)},
		{"u32", uint32(5)}, {"i32", int32(-6)}, {"u64", uint64(math.MaxUint64)}, {"i64", int64(-8)},
		{"f32", float32(0.5)}, {"f64", 0.25}, {"bool", true}, {"string", "text"},
		{"strings", []string{"a", "", "ccc"}}, {"floats", []float32{1, 2}}, {"none", []int32{}},
	}, extra...)
	h, err := NewHeader(metadata, []Tensor{
		{Name: "first", Type: F32, Dims: []int64{3}},
		{Name: "other", Type: Q4K, Dims: []int64{512, 3, 2}},
	})
	if err != nil {
		tb.Fatal(err)
	}
	var file bytes.Buffer
	err = Write(&file, h, func(t Tensor, w io.Writer) error {
		_, err := w.Write(bytes.Repeat([]byte(t.Name[:1]), int(t.Bytes())))
		return err
	})
	if err != nil {
		tb.Fatal(err)
	}
	return h, file.Bytes()
}

func TestRoundTrip(t *testing.T) {
	for _, alignment := range []uint32{1, 32, 4096} {
		want, file := sample(t, KV{KeyAlignment, alignment})
		got, err := Read(bytes.NewReader(file))
		if err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("alignment %d: read %+v, %v; want %+v", alignment, got, err, want)
		}
		other := got.Tensors[1]
		if other.Offset%int64(alignment) != 0 || string(file[other.Offset:got.End()]) != strings.Repeat("o", 2*144*3*2) {
			t.Errorf("alignment %d: the second tensor is not at offset %d", alignment, other.Offset)
		}
	}
}

func TestMetadataInt(t *testing.T) {
	h, _ := sample(t)
	for key, want := range map[string]int64{"u8": 1, "i16": -4, "u32": 5, "u64": 0, "string": 0, "absent": 0} {
		if got, ok := h.Metadata.Int(key); got != want || ok != (want != 0) {
			t.Errorf("Int(%q) = %d, %t; want %d", key, got, ok, want)
		}
	}
}

func TestReadRefusesHostileHeaders(t *testing.T) {
	_, good := sample(t)
	after := func(text string) int { return bytes.Index(good, []byte(text)) + len(text) }
	u32 := func(v uint32) []byte { return binary.LittleEndian.AppendUint32(nil, v) }
	u64 := func(v uint64) []byte { return binary.LittleEndian.AppendUint64(nil, v) }
	other := after("other")
	for name, edit := range map[string]struct {
		at   int
		with []byte
	}{
		"magic":           {0, []byte("GGML")},
		"version":         {4, u32(1)},
		"tensor count":    {8, u64(1 << 60)},
		"key count":       {16, u64(1 << 60)},
		"key length":      {24, u64(60 << 20)},
		"value type":      {after("u8"), u32(99)},
		"nested array":    {after("floats") + 4, u32(uint32(tagArray))},
		"array length":    {after("floats") + 8, u64(1 << 22)},
		"repeated key":    {after("i16") - 3, []byte("u16")},
		"repeated tensor": {other - 5, []byte("first")},
		"dimensions":      {other, u32(5)},
		"partial block":   {other + 4, u64(500)},
		"size overflow":   {other + 12, u64(1 << 62)},
		"negative size":   {other + 12, u64(math.MaxUint64)},
		"tensor type":     {other + 28, u32(4)},
		"overlap":         {other + 32, u64(0)},
		"unaligned":       {other + 32, u64(33)},
		"offset overflow": {other + 32, u64(math.MaxInt64 - 31)},
	} {
		t.Run(name, func(t *testing.T) {
			file := bytes.Clone(good)
			copy(file[edit.at:], edit.with)
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			_, err := Read(bytes.NewReader(file))
			runtime.ReadMemStats(&after)
			if !errors.Is(err, ErrMalformed) {
				t.Errorf("got %v, want ErrMalformed", err)
			}
			if n := after.TotalAlloc - before.TotalAlloc; n > 1<<20 {
				t.Errorf("a file of %d bytes made the reader allocate %d", len(file), n)
			}
		})
	}
}

func TestOpenRefusesEveryTruncation(t *testing.T) {
	h, file := sample(t)
	path := filepath.Join(t.TempDir(), "cut.gguf")
	os.WriteFile(path, file, 0o644)
	for size := h.End() - 1; size >= 0; size-- {
		os.Truncate(path, size)
		if _, err := Open(path); !errors.Is(err, ErrMalformed) {
			t.Fatalf("cut to %d bytes: got %v, want ErrMalformed", size, err)
		}
	}
}

func TestOpenModelFindsParts(t *testing.T) {
	prefix := filepath.Join(t.TempDir(), "model")
	write := func(name, says int) {
		_, file := sample(t, KV{KeySplitIndex, uint16(says)}, KV{KeySplitCount, uint16(2)})
		os.WriteFile(PartName(prefix, name, 2), file, 0o644)
	}
	write(1, 1)
	if _, err := OpenModel(PartName(prefix, 1, 2)); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("with a part missing: %v", err)
	}
	write(0, 1)
	if _, err := OpenModel(PartName(prefix, 1, 2)); err == nil {
		t.Error("took a part that has another's number")
	}
	write(0, 0)
	model, err := OpenModel(PartName(prefix, 1, 2))
	if err != nil || len(model) != 2 || model[0].Name() != PartName(prefix, 0, 2) {
		t.Errorf("opened by its second part: %v, %v", model, err)
	}
	model.Close()
}

func TestWriteRefusesTheWrongLength(t *testing.T) {
	h, _ := sample(t)
	if err := Write(io.Discard, h, func(Tensor, io.Writer) error { return nil }); err == nil {
		t.Error("wrote a file with empty tensors")
	}
}

func TestExpertLayer(t *testing.T) {
	for name, want := range map[string]int{
		"blk.0.ffn_gate_exps.weight":     0,
		"blk.12.ffn_gate_up_exps.weight": 12,
		"blk.1.ffn_gate_exps.bias":       -1,
		"blk.1.ffn_gate_shexp.weight":    -1,
		"blk.1.ffn_gate_chexps.weight":   -1,
		"blk.1.ffn_norm_exps.weight":     -1,
		"blk.-1.ffn_up_exps.weight":      -1,
		"token_embd.weight":              -1,
	} {
		if got, ok := ExpertLayer(name); ok != (want >= 0) || (ok && got != want) {
			t.Errorf("ExpertLayer(%q) = %d, %t; want %d", name, got, ok, want)
		}
	}
}

func FuzzRead(f *testing.F) {
	h, file := sample(f)
	f.Add(file[:h.DataOffset])
	f.Fuzz(func(t *testing.T, file []byte) {
		h, err := Read(bytes.NewReader(file))
		if err != nil {
			return
		}
		for _, tensor := range h.Tensors {
			if tensor.Offset < h.DataOffset || tensor.Bytes() < 0 || tensor.Offset+tensor.Bytes() < tensor.Offset {
				t.Fatalf("accepted %+v", tensor)
			}
		}
		raw, err := h.MarshalBinary()
		if err != nil {
			t.Fatal(err)
		}
		if again, err := Read(bytes.NewReader(raw)); err != nil || !reflect.DeepEqual(again.Tensors, h.Tensors) {
			t.Fatalf("what was read does not survive being written: %v", err)
		}
	})
}
