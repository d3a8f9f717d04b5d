package publish

import (
	"syscall"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
)

// BenchmarkSlice hashes a model of over 320 GB. Its file is sparse, so this measures the code and
// not a disk. Run it alone, with -run '^$' -benchtime 1x.
func BenchmarkSlice(b *testing.B) {
	path := llamatest.Target().Write(b)
	f := newFolder(b)
	for b.Loop() {
		b.SetBytes(must(f.Slice(b.Context(), path, Options{})).Bytes())
	}
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	b.ReportMetric(float64(usage.Maxrss)*1024/1e6, "peak-MB")
}
