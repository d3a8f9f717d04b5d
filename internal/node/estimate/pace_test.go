package estimate_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/node/estimate"
)

func TestPace(t *testing.T) {
	// The model has roughly the shape of DeepSeek-V3: 10 GB of dense weights, and 58 layers of 256 experts of 25 MB
	// each.
	const gb, denseBytes, stackBytes = 1e9, 10e9, 256 * 25e6
	header := &gguf.Header{Metadata: gguf.Metadata{{Key: gguf.KeyArchitecture, Value: "deepseek2"}, {Key: "deepseek2.expert_used_count", Value: uint32(8)}}}
	for layer := range int64(58) {
		name := fmt.Sprintf("blk.%d.ffn_up_exps.weight", layer)
		header.Tensors = append(header.Tensors, gguf.Tensor{Name: name, Type: gguf.I8, Dims: []int64{25e6, 1, 256}, Offset: denseBytes + layer*stackBytes})
	}
	model, err := manifest.LayOut(gguf.Model{{Header: header, Size: denseBytes + 58*stackBytes}}, manifest.Options{})
	if err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		name                   string
		memoryBytes, roomBytes int64
		minTokenS, maxTokenS   float64
		hopeless               bool
	}{
		{"it fits the RAM", 512 * gb, 1000 * gb, 0.4, 0.5, false},
		{"it fits the disk", 64 * gb, 1000 * gb, 3, 5, true},
		{"half fits the disk", 64 * gb, 190 * gb, 20, 40, true},
	} {
		pace := estimate.PaceOf(model, estimate.Machine{
			MemoryBytes: test.memoryBytes, RoomBytes: test.roomBytes, ComputeBytesPerS: 50 * gb, HashBytesPerS: 20 * gb,
			DiskBytesPerS: func() float64 { return 2 * gb }, DownloadBytesPerS: 0.125 * gb,
		})
		if s := pace.TokenS(); s < test.minTokenS || s > test.maxTokenS || pace.Hopeless() != test.hopeless {
			t.Errorf("%s: got %+v", test.name, pace)
		}
	}
}

func TestMeasuringADiskLeavesNothingOnIt(t *testing.T) {
	dir := t.TempDir()
	bytesPerS := estimate.MeasureDisk(dir)
	if left, _ := os.ReadDir(dir); len(left) > 0 || bytesPerS <= 0 {
		t.Errorf("it measured %g bytes a second, and left %v", bytesPerS, left)
	}
}
