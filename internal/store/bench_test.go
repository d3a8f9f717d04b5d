package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// benchChunks is the number of chunks in a real slice of 21.3 MB.
const benchChunks = 82

// eachSize runs f with real chunks and with the lab's tiny ones, both one chunk at a time and eight
// at a time.
func eachSize(b *testing.B, f func(b *testing.B, chunkBytes, run int)) {
	for _, chunkBytes := range []int{262, 256 << 10} {
		for _, run := range []int{1, 8} {
			b.Run(fmt.Sprintf("chunk=%d/run=%d", chunkBytes, run), func(b *testing.B) {
				b.ReportAllocs()
				f(b, chunkBytes, run)
			})
		}
	}
}

func perChunk(b *testing.B, chunksPerOp int) {
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/1e3/float64(b.N*chunksPerOp), "µs/chunk")
}

func benchmarkReads(b *testing.B, files, chunkBytes, run int) {
	s := openDir(b, b.TempDir(), Options{})
	samples := make([]sample, files)
	for i := range samples {
		samples[i] = sizedSample(i, benchChunks*chunkBytes, chunkBytes)
	}
	mustAdd(b, s, samples...)
	buf := make([]byte, run*chunkBytes)
	for b.Loop() {
		if _, err := s.ReadChunks(samples[rand.N(files)].Slice, rand.N(benchChunks-run), run, buf); err != nil {
			b.Fatal(err)
		}
	}
	perChunk(b, run)
}

func BenchmarkReadChunks(b *testing.B) {
	eachSize(b, func(b *testing.B, chunkBytes, run int) { benchmarkReads(b, 4, chunkBytes, run) })
}

// BenchmarkReadChunksOfUnopenedFiles uses so many files that nearly every read has to open one and
// check its chunk hashes.
func BenchmarkReadChunksOfUnopenedFiles(b *testing.B) { benchmarkReads(b, 16*maxHandles, 262, 1) }

// BenchmarkFillSlice times everything that a fetch waits for in the store: making room, Begin, and
// each Put of one slice. Commits run in the background meanwhile.
func BenchmarkFillSlice(b *testing.B) {
	eachSize(b, func(b *testing.B, chunkBytes, run int) {
		samples := make([]sample, 8)
		runs := make([][]manifest.Run, len(samples))
		for i := range samples {
			samples[i] = sizedSample(i, benchChunks*chunkBytes, chunkBytes)
			for first := 0; first < benchChunks; first += run {
				runs[i] = append(runs[i], samples[i].run(first, run))
			}
		}
		s := openDir(b, b.TempDir(), Options{CapBytes: int64(4 * samples[0].Bytes), Evict: true})
		for i := 0; b.Loop(); i = (i + 1) % len(samples) {
			_, err := s.Begin(samples[i].hashes, true)
			want(b, err, nil)
			for _, r := range runs[i] {
				if _, err := s.Put(r); err != nil {
					b.Fatal(err)
				}
			}
		}
		perChunk(b, benchChunks)
	})
}

// BenchmarkCommit times a batch of small slices from being added until they are durable.
func BenchmarkCommit(b *testing.B) {
	for _, batch := range []int{1, 16} {
		b.Run(fmt.Sprintf("batch=%d", batch), func(b *testing.B) {
			s := openDir(b, b.TempDir(), Options{})
			for id := 0; b.Loop(); {
				for range batch {
					id++
					want(b, add(s, newSample(id), 4), nil)
				}
				want(b, s.Sync(b.Context()), nil)
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*batch), "µs/slice")
		})
	}
}

// BenchmarkCrowdedDisk measures how long a fetch is delayed by the syncs of other stores on the
// same file system, as in the lab, where thousands share one. It has 500 stores write 1,500 slices
// a second in all, which is the peak of the largest scenario.
func BenchmarkCrowdedDisk(b *testing.B) {
	const stores, slicesEach, gap = 500, 15, time.Second / 3
	var mu sync.Mutex
	var filling, committing []time.Duration
	note := func(list *[]time.Duration, since time.Time) {
		mu.Lock()
		defer mu.Unlock()
		*list = append(*list, time.Since(since))
	}
	for b.Loop() {
		var wg sync.WaitGroup
		for range stores {
			s := openDir(b, b.TempDir(), Options{})
			wholeAt := new(sync.Map)
			s.Watch(func(e Event) {
				if at, ok := wholeAt.Load(e.Hash); ok {
					note(&committing, at.(time.Time))
				}
			})
			wg.Go(func() {
				for i := range slicesEach {
					x := sizedSample(i, benchChunks*262, 8*262)
					time.Sleep(rand.N(2 * gap))
					began := time.Now()
					if err := add(s, x, x.Chunks()); err != nil {
						b.Error(err)
					}
					note(&filling, began)
					wholeAt.Store(x.Hash, time.Now())
				}
				s.Close()
			})
		}
		wg.Wait()
	}
	mu.Lock()
	defer mu.Unlock()
	for name, times := range map[string][]time.Duration{"fill": filling, "stored": committing} {
		slices.Sort(times)
		for _, p := range []int{50, 99} {
			b.ReportMetric(times[len(times)*p/100].Seconds()*1000, fmt.Sprintf("%s-p%d-ms", name, p))
		}
	}
}
