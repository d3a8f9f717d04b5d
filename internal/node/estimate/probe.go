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

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

const (
	// maxProbeBytes is more than a processor's caches hold.
	maxProbeBytes = 256 << 20
	// probeRounds are timed, and the best counts, since other programs can only slow one down.
	probeRounds = 3
	// computeShare is how llama.cpp's speed on quantised weights compares with that of just adding them up.
	computeShare = 0.6

	diskProbeBytes = 64 << 20
	// assumedDiskBytesPerS, that of a SATA SSD, stands in for a disk that cannot be measured.
	assumedDiskBytesPerS = 500e6
)

// MeasureCompute returns Machine.ComputeBytesPerS, for a model of some size. It takes a fraction of a second.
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
			part[i] = 1 // Memory that has never been written is all one page.
		}
	})
	var total atomic.Uint64 // It keeps the compiler from dropping the loop.
	sum := func(part []uint64) {
		var s uint64
		for _, word := range part {
			s += word
		}
		total.Add(s)
	}
	return computeShare * bestRate(8*len(words), func() { inParallel(sum) })
}

// MeasureHashing returns Machine.HashBytesPerS.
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

// MeasureDisk returns the speed of the disk that holds dir, by means of a temporary file. That is its speed
// of reading where the system can be told to forget a file's pages, and elsewhere its speed of writing.
func MeasureDisk(dir string) float64 {
	f, err := os.CreateTemp(dir, "disk-probe.*")
	if err != nil {
		return assumedDiskBytesPerS
	}
	defer os.Remove(f.Name())
	defer f.Close()
	data := make([]byte, diskProbeBytes)
	_, _ = rand.Read(data) // It cannot fail. A disk might compress anything less random.

	began := time.Now()
	_, err = f.Write(data)
	if errors.Join(err, f.Sync()) != nil {
		return assumedDiskBytesPerS
	}
	if !dropPages(f) {
		return rateSince(began, len(data))
	}
	began = time.Now()
	if _, err := io.ReadFull(io.NewSectionReader(f, 0, diskProbeBytes), data); err != nil {
		return assumedDiskBytesPerS
	}
	return rateSince(began, len(data))
}
