package httprange

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
)

// A connection says how one request is answered, in a test's virtual time.
type connection struct {
	answerAfter time.Duration
	// bytesPerS is zero for a body that never comes.
	bytesPerS int
	err       error
}

type pacedBody struct {
	io.ReadCloser
	ctx       context.Context
	bytesPerS int
}

func (b pacedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p[:min(len(p), 1400)])
	wait := time.Hour
	if b.bytesPerS > 0 {
		wait = time.Duration(n) * time.Second / time.Duration(b.bytesPerS)
	}
	if !ctxtime.Sleep(b.ctx, wait) {
		return 0, b.ctx.Err()
	}
	return n, err
}

var healthy = connection{answerAfter: 30 * time.Millisecond, bytesPerS: 2e6}

// pacedFile opens a file of 2 MiB, whose later requests, counted from 1, are answered as connect says.
func pacedFile(t *testing.T, cfg Config, connect func(request int) connection) (r *Reader, want []byte, requests *atomic.Int32) {
	want = make([]byte, 2<<20)
	rand.NewChaCha8([32]byte{}).Read(want)
	requests = new(atomic.Int32)
	var isOpen bool
	cfg.Transport = roundTripFunc(func(r *http.Request) (*http.Response, error) {
		c := healthy
		if isOpen {
			c = connect(int(requests.Add(1)))
		}
		if !ctxtime.Sleep(r.Context(), c.answerAfter) || c.err != nil {
			return nil, errors.Join(c.err, r.Context().Err())
		}
		w := httptest.NewRecorder()
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(want))
		resp := w.Result()
		resp.Body = pacedBody{resp.Body, r.Context(), c.bytesPerS}
		return resp, nil
	})
	r = mustOpen(t, NewClient(cfg), "http://models.example.com/m")
	r.ReadAt(make([]byte, len(want)), 0)
	isOpen = true
	return r, want, requests
}

func readsWhole(t *testing.T, r *Reader, want []byte) {
	got := make([]byte, len(want))
	if _, err := r.ReadAt(got, 0); err != nil || !bytes.Equal(got, want) {
		t.Errorf("the read gives other bytes, or %v", err)
	}
}

func TestNoSlowOrSilentConnectionHoldsUpARead(t *testing.T) {
	for name, bad := range map[string]connection{
		"no answer": {answerAfter: time.Hour},
		"no body":   {},
		"5 kB/s":    {bytesPerS: 5e3},
		"50 kB/s":   {bytesPerS: 50e3},
	} {
		synctest.Test(t, func(t *testing.T) {
			r, want, _ := pacedFile(t, Config{}, func(request int) connection {
				if request%4 == 3 {
					return bad
				}
				return healthy
			})
			began := time.Now()
			var reads sync.WaitGroup
			for range 8 {
				reads.Go(func() { readsWhole(t, r, want) })
			}
			reads.Wait()
			if took := time.Since(began); took > 8*time.Second {
				t.Errorf("with %s on every fourth connection, reads of a second each took %v", name, took)
			}
		})
	}
}

func TestAServerThatHasBecomeSlowIsWaitedFor(t *testing.T) {
	for _, slow := range []connection{{answerAfter: 18 * time.Second, bytesPerS: 2e6}, {bytesPerS: 5e3}, {bytesPerS: 100e3}} {
		synctest.Test(t, func(t *testing.T) {
			r, want, requests := pacedFile(t, Config{}, func(int) connection { return slow })
			if readsWhole(t, r, want); requests.Load() > 1+maxHurries {
				t.Errorf("over %+v, one read took %d requests", slow, requests.Load())
			}
		})
	}
}

func TestAReaderOutlastsAnOutageAndSaysSoOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var notices atomic.Int32
		backAt := time.Now().Add(20 * time.Minute)
		r, want, _ := pacedFile(t, Config{Retrying: func(error) { notices.Add(1) }}, func(int) connection {
			if time.Now().Before(backAt) {
				return connection{err: errors.New("network is unreachable")}
			}
			return healthy
		})
		if readsWhole(t, r, want); notices.Load() != 1 || time.Since(backAt) > 15*time.Second {
			t.Errorf("there were %d notices, and the read ended %v after the outage", notices.Load(), time.Since(backAt))
		}
		backAt = time.Now().Add(2 * maxOutage)
		if _, err := r.ReadAt(want, 0); err == nil {
			t.Error("a read waits for ever")
		}
	})
}
