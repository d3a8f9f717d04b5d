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
