package estimate

import (
	"crypto/rand"
	"errors"
	"io"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

const (
	// maxProbeBytes is the most memory that MeasureCompute reads. It is more than a processor's caches hold.
	maxProbeBytes = 256 << 20
	// probeRounds is how often each measurement is repeated. The fastest round counts, since other programs can only
	// slow a round down.
	probeRounds = 3
	// computeShare is llama.cpp's speed on quantised weights, as a fraction of the speed of a loop that only adds them
	// up.
	computeShare = 0.6

	diskProbeBytes = 64 << 20
	// assumedDiskBytesPerS is used for a disk that cannot be measured. It is the speed of a SATA SSD.
	assumedDiskBytesPerS = 500e6
)

// MeasureCompute measures Machine.ComputeBytesPerS for a model of the given size. It takes a fraction of a second.
func MeasureCompute(threads int, modelBytes int64) float64 {
	words := make([]uint64, max(min(modelBytes, maxProbeBytes)/8, int64(threads)))
	inParallel := func(work func([]uint64)) {
		var workers sync.WaitGroup
		for part := range slices.Chunk(words, (len(words)+threads-1)/threads) {
			workers.Go(func() { work(part) })
		}
		workers.Wait()
	}
	inParallel(func(part []uint64) {
		for i := range part {
			// Write to the memory before timing how fast it is read. The system maps all unwritten memory to one page,
			// which would be read from the processor's cache.
			part[i] = 1
		}
	})
	// Storing the total keeps the compiler from removing the loop that adds the words up.
	var total atomic.Uint64
	sum := func(part []uint64) {
		var s uint64
		for _, word := range part {
			s += word
		}
		total.Add(s)
	}
	return computeShare * bestRate(8*len(words), func() { inParallel(sum) })
}

// MeasureHashing measures Machine.HashBytesPerS.
func MeasureHashing() float64 {
	data := make([]byte, 4<<20)
	return bestRate(len(data), func() { manifest.Sum(data) })
}

func bestRate(bytes int, work func()) (bytesPerS float64) {
	for range probeRounds {
		began := time.Now()
		work()
		bytesPerS = max(bytesPerS, rateSince(began, bytes))
	}
	return bytesPerS
}

func rateSince(began time.Time, bytes int) float64 {
	return float64(bytes) / max(time.Since(began), time.Microsecond).Seconds()
}

// MeasureDisk measures the speed of the disk that holds dir, with a temporary file. It measures reading if the system
// can drop the file from its page cache, and otherwise writing.
func MeasureDisk(dir string) float64 {
	f, err := os.CreateTemp(dir, "disk-probe.*")
	if err != nil {
		return assumedDiskBytesPerS
	}
	defer os.Remove(f.Name())
	defer f.Close()
	data := make([]byte, diskProbeBytes)
	// The test file's data is random, so that the disk cannot compress it. The error is ignored because rand.Read
	// never fails.
	_, _ = rand.Read(data)

	began := time.Now()
	_, err = f.Write(data)
	if errors.Join(err, f.Sync()) != nil {
		return assumedDiskBytesPerS
	}
	if !durable.DropCached(f) {
		return rateSince(began, len(data))
	}
	began = time.Now()
	if _, err := io.ReadFull(io.NewSectionReader(f, 0, diskProbeBytes), data); err != nil {
		return assumedDiskBytesPerS
	}
	return rateSince(began, len(data))
}
