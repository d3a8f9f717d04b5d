package webseed

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network/httprange"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestAnyPartOfASplitModelAnswersAPing(t *testing.T) {
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/gone" {
			http.NotFound(w, r)
			return
		}
		http.ServeContent(w, r, "", time.Time{}, strings.NewReader(r.URL.Path))
	}))
	defer site.Close()
	client := httprange.NewClient(httprange.Config{})
	defer client.Close()
	var s Server
	for _, path := range []string{"/changed", "/gone", "/sound"} {
		f, _ := client.File(site.URL + path)
		s.files = append(s.files, f)
		s.fileBytes = append(s.fileBytes, int64(len("/sound")))
	}
	if _, err := s.Ping(t.Context()); err != nil {
		t.Error(err)
	}
}

// A limitedSite serves a file as nginx does with `limit_req burst=N nodelay`.
type limitedSite struct {
	file     []byte
	interval time.Duration
	burst    int
	// retryAfter is the Retry-After of a refusal, or empty for none.
	retryAfter string

	mu sync.Mutex
	// paidAt is when the rate will have covered the answers so far.
	paidAt    time.Time
	sentBytes int
}

func (s *limitedSite) RoundTrip(r *http.Request) (*http.Response, error) {
	time.Sleep(time.Millisecond)
	s.mu.Lock()
	defer s.mu.Unlock()
	w := httptest.NewRecorder()
	if debt := max(time.Until(s.paidAt), 0); debt > time.Duration(s.burst)*s.interval {
		w.Header().Set("Retry-After", s.retryAfter)
		w.WriteHeader(http.StatusServiceUnavailable)
	} else {
		s.paidAt = time.Now().Add(debt + s.interval)
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(s.file))
		s.sentBytes += w.Body.Len()
	}
	return w.Result(), nil
}

// outcomes is a Receiver that sends nil for each chunk that arrives, and the error of each failure.
type outcomes chan error

func (o outcomes) Arrived(Chunk)                                { o <- nil }
func (o outcomes) Failed(_ int, _ manifest.ChunkSet, err error) { o <- err }

func TestALimitOnTheRateOfRequestsCostsNoChunk(t *testing.T) {
	q, first := testQueue(t)
	const fileBytes = 1 << 20
	for _, site := range []*limitedSite{
		{interval: time.Second / 2, burst: 2}, {interval: time.Second / 5}, {interval: time.Second / 20, burst: 5}, {interval: time.Second, burst: 1},
		{interval: 5 * time.Second, retryAfter: "5"}, {interval: 3 * time.Second}, {interval: 6 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			site.file = make([]byte, fileBytes)
			f, _ := httprange.NewClient(httprange.Config{Transport: site}).File("https://example.org/m")
			got := make(outcomes, 1000)
			session := NewSession(&Server{layout: q.layout, files: []*httprange.File{f}, fileBytes: []int64{fileBytes}}, got, nil)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			go session.Run(ctx)

			began := time.Now()
			const experts = 16
			wantBytes := 0
			for i := first; i < first+experts; i++ {
				session.Request(&wire.Request{Asks: []wire.Ask{{Ref: manifest.Ref{Index: uint32(i)}, Chunks: whole}}})
				wantBytes += q.layout.SliceBytes(i)
				for range whole.Len() {
					if err := <-got; err != nil {
						t.Fatalf("with a request every %v and a burst of %d: %v", site.interval, site.burst, err)
					}
				}
			}
			atTheLimit := time.Duration(experts*len(q.layout.Extents(first))) * site.interval
			if took := time.Since(began); took > 3*atTheLimit || site.sentBytes != wantBytes {
				t.Errorf("%d bytes were sent for %d, in %v, where the limit allows %v", site.sentBytes, wantBytes, took, atTheLimit)
			}
		})
	}
}

func TestAServerNeedsNoPingOnlyWhileItAnswersAsOftenAsItSays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site := &limitedSite{file: make([]byte, 1), interval: 5 * time.Second, retryAfter: "5"}
		f, _ := httprange.NewClient(httprange.Config{Transport: site}).File("https://example.org/m")
		s := &Server{files: []*httprange.File{f}, fileBytes: []int64{1}}
		for i, want := range []bool{false, true} {
			if _, err := s.Ping(t.Context()); err != nil || s.Rationed() != want {
				t.Fatalf("after request %d, rationed is %t, and the error is %v", i, s.Rationed(), err)
			}
		}

		site.paidAt = time.Now().Add(time.Hour)
		began := time.Now()
		if _, err := s.Ping(t.Context()); err == nil || s.Rationed() || time.Since(began) > 3*site.interval {
			t.Errorf("the server stays busy, but after %v rationed is %t, and the error is %v", time.Since(began), s.Rationed(), err)
		}
	})
}

func TestAServerThatStaysBusyWithoutSayingForHowLongIsSoonReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site := &limitedSite{file: make([]byte, 1), interval: time.Hour}
		f, _ := httprange.NewClient(httprange.Config{Transport: site}).File("https://example.org/m")
		s := &Server{files: []*httprange.File{f}, fileBytes: []int64{1}}
		if _, err := s.Ping(t.Context()); err != nil {
			t.Fatal(err)
		}
		began := time.Now()
		if _, err := s.Ping(t.Context()); err == nil || s.Rationed() || time.Since(began) > 16*time.Second {
			t.Errorf("after %v rationed is %t, and the error is %v", time.Since(began), s.Rationed(), err)
		}
	})
}
