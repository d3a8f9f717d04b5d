package audit

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

const (
	testSliceBytes = 20 << 20
	// testReadTime is what a hard disk takes over such a slice.
	testReadTime = 200 * time.Millisecond
)

// A testDisk records what a queue reads. A retired target's reading hangs until the test ends.
type testDisk struct {
	*readingQueue
	uploads atomic.Int64

	recording           sync.Mutex
	read                []int
	readers, maxReaders int
}

func newTestDisk(t *testing.T, readTime time.Duration) *testDisk {
	d := new(testDisk)
	d.readingQueue = newReadingQueue(func(target target) (manifest.ChunkHashes, error) {
		if target.retired {
			<-t.Context().Done()
			return manifest.ChunkHashes{}, context.Canceled
		}
		d.record(1, int(target.slice.Hash[0])<<8|int(target.slice.Hash[1]))
		time.Sleep(readTime)
		d.record(-1)
		return manifest.ChunkHashes{}, nil
	}, d.uploads.Load)
	return d
}

func (d *testDisk) record(readers int, indexes ...int) {
	d.recording.Lock()
	defer d.recording.Unlock()
	d.read = append(d.read, indexes...)
	d.readers += readers
	d.maxReaders = max(d.maxReaders, d.readers)
}

func testTargets(first, count int) (targets []target) {
	for i := first; i < first+count; i++ {
		targets = append(targets, target{slice: manifest.Slice{Hash: manifest.Hash{byte(i >> 8), byte(i)}, Bytes: testSliceBytes}})
	}
	return targets
}

func stranger(n int) asker {
	return asker{subnet: netip.PrefixFrom(netip.AddrFrom4([4]byte{10, byte(n >> 8), byte(n), 0}), 24)}
}

// ask waits in line as a donor does, and then has each target read. It returns how long the admitted question took.
func (d *testDisk) ask(ctx context.Context, from asker, targets []target) time.Duration {
	q, retryAfter := d.admit(from, targets)
	for ; q == nil; q, retryAfter = d.admit(from, targets) {
		if retryAfter == 0 || ctx.Err() != nil {
			return 0
		}
		time.Sleep(retryAfter)
	}
	defer q.close()
	began := time.Now()
	for _, t := range targets {
		if _, err := q.read(ctx, t, manifest.Ref{Index: uint32(t.slice.Hash[0])<<8 | uint32(t.slice.Hash[1])}); err != nil {
			break
		}
	}
	return time.Since(began)
}

func TestAReadingAnswersTheQuestionsThatCameBeforeItAndNoOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newTestDisk(t, testReadTime)
		var asking sync.WaitGroup
		asking.Go(func() { d.ask(t.Context(), stranger(0), testTargets(1, 1)) })
		synctest.Wait()
		for i := range 60 { // These come while slice 1 is being read, and have it read again, in either order.
			targets := testTargets(1, 2)
			if i%2 == 0 {
				slices.Reverse(targets)
			}
			asking.Go(func() { d.ask(t.Context(), stranger(i), targets) })
		}
		asking.Wait()
		d.ask(t.Context(), stranger(0), testTargets(2, 1))
		if want := []int{1, 2, 1, 2}; !slices.Equal(d.read, want) || len(d.demands) > 0 {
			t.Errorf("the disk read %v, want %v, and %d demands are left", d.read, want, len(d.demands))
		}
	})
}

func TestReadingsFollowTheFileAndAbandonedOnesAreDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newTestDisk(t, testReadTime)
		impatient, cancel := context.WithTimeout(t.Context(), testReadTime/2)
		defer cancel()
		var asking sync.WaitGroup
		for _, index := range []int{5, 9, 2, 7, 6, 1} {
			ctx := t.Context()
			if index == 7 {
				ctx = impatient
			}
			asking.Go(func() { d.ask(ctx, stranger(index), testTargets(index, 1)) })
			synctest.Wait()
		}
		asking.Wait()
		if want := []int{5, 6, 9, 1, 2}; !slices.Equal(d.read, want) {
			t.Errorf("the disk read %v, want %v", d.read, want)
		}
	})
}

func TestACrowdKeepsAHardDiskBusyAndEveryAdmittedQuestionIsAnsweredInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const donors, questions, each = 200, 2, 7
		d := newTestDisk(t, testReadTime)
		began := time.Now()
		var asking sync.WaitGroup
		for i := range donors {
			asking.Go(func() {
				for j := range questions {
					if took := d.ask(t.Context(), stranger(i), testTargets((i*questions+j)*each, each)); took == 0 || took > Timeout/2 {
						t.Errorf("a question took %v", took)
					}
				}
			})
		}
		asking.Wait()
		if busy := donors * questions * each * testReadTime; time.Since(began) > busy*21/20 || d.maxReaders > 1 {
			t.Errorf("%v of reading took %v, with up to %d readers", busy, time.Since(began), d.maxReaders)
		}
	})
}

func TestAFloodFromStrangersCostsAnotherOneTurnAndATrustedDonorNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const networks, connections, each = 20, 3, 7
		d := newTestDisk(t, testReadTime)
		flood, stop := context.WithCancel(t.Context())
		var asking sync.WaitGroup
		for i := range networks * connections {
			asking.Go(func() {
				for flood.Err() == nil {
					d.ask(flood, stranger(i/connections), testTargets(1+i*each, each))
				}
			})
		}
		time.Sleep(time.Minute)
		for trusted, limit := range map[bool]time.Duration{true: 6 * time.Second, false: (networks + 5) * each * testReadTime} {
			from := stranger(networks)
			from.trusted = trusted
			began := time.Now()
			if d.ask(t.Context(), from, testTargets(0, 1)); time.Since(began) > limit {
				t.Errorf("trusted %v: the answer took %v", trusted, time.Since(began))
			}
		}
		stop()
		asking.Wait()
		time.Sleep(testReadTime)
	})
}

func TestAFastDiskGetsSeveralReaders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newTestDisk(t, testReadTime/10)
		var asking sync.WaitGroup
		for i := range 40 {
			asking.Go(func() { d.ask(t.Context(), stranger(i), testTargets(i*7, 7)) })
		}
		asking.Wait()
		if d.maxReaders < 4 {
			t.Errorf("a disk that gives each reader 1 GB/s had %d", d.maxReaders)
		}
	})
}

func TestReadingsLeaveMostOfTheDiskToUploads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newTestDisk(t, testReadTime)
		d.uploads.Add(1000)
		if took := d.ask(t.Context(), stranger(0), testTargets(0, 3)); took != (3+maxRestRatio)*testReadTime {
			t.Errorf("with uploads during the first of three readings, they took %v", took)
		}
	})
}

func TestAHungDriveHoldsUpNoListedModelAndPromisesNobodyATurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newTestDisk(t, testReadTime)
		hung := func(first, count int) []target {
			targets := testTargets(first, count)
			for i := range targets {
				targets[i].retired = true
			}
			return targets
		}
		for i := range 2 * maxReaders {
			ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
			d.ask(ctx, stranger(0), hung(i, 1))
			cancel()
		}
		waiting, _ := d.admit(stranger(1), hung(100, 40))
		if q, retryAfter := d.admit(stranger(2), hung(200, 1)); q != nil || retryAfter != 0 {
			t.Errorf("an asker is admitted, or told to come back in %v", retryAfter)
		}
		waiting.close()
		if took := d.ask(t.Context(), stranger(3), testTargets(0, 1)); took != testReadTime {
			t.Errorf("a listed slice took %v", took)
		}
	})
}

func TestQuestionsThatWaitForTheirAskerHoldUpOnlyItsNetwork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newTestDisk(t, testReadTime)
		stalled := 0
		for ; stalled < 100; stalled++ {
			q, _ := d.admit(stranger(1), testTargets(6*stalled, 6))
			if q == nil {
				break
			}
			go q.send(func() error {
				<-t.Context().Done()
				return nil
			})
			synctest.Wait()
		}
		if q, _ := d.admit(stranger(2), testTargets(1000, 6)); q == nil || stalled == 100 {
			t.Errorf("one network has stalled %d questions, and that another is admitted is %v", stalled, q != nil)
		}
	})
}
