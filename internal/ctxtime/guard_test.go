package ctxtime

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

type lateFile struct{ closed bool }

func (f *lateFile) Close() error {
	f.closed = true
	return nil
}

func TestAGuardWaitsOnceAndRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var g Guard
		var file lateFile
		answers := make(chan struct{})
		open := func() (*lateFile, error) {
			<-answers
			return &file, nil
		}
		began := time.Now()
		for range 3 {
			if _, err := Within(&g, time.Second, open); !errors.Is(err, ErrStalled) || time.Since(began) != time.Second {
				t.Errorf("a hung call gave %v after %v", err, time.Since(began))
			}
		}
		close(answers)
		synctest.Wait()
		if got, err := Within(&g, time.Second, open); got != &file || err != nil || !file.closed {
			t.Errorf("once the drive answers, a call gives %v, and closed is %v for the late file", err, file.closed)
		}
	})
}

// A slowFile takes as many seconds over a read as its offset says.
type slowFile struct{}

func (slowFile) ReadAt(p []byte, offset int64) (int, error) {
	time.Sleep(time.Duration(offset) * time.Second)
	return len(p), nil
}

func TestACrowdedDriveHasStalledOnlyIfNoReadReturns(t *testing.T) {
	for otherReads, want := range map[int]error{100: nil, 20: ErrStalled} {
		synctest.Test(t, func(t *testing.T) {
			g := Guard{Crowded: true}
			go func() {
				for range otherReads {
					g.ReadAt(30*time.Second, slowFile{}, make([]byte, 1), 1)
				}
			}()
			if _, err := g.ReadAt(30*time.Second, slowFile{}, make([]byte, 1), 100); !errors.Is(err, want) {
				t.Errorf("beside %d other reads, got %v", otherReads, err)
			}
			time.Sleep(time.Hour)
		})
	}
}
