package httprange

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func TestADateInRetryAfterIsByTheServersClock(t *testing.T) {
	for _, skew := range []time.Duration{time.Hour, -time.Hour} {
		now := time.Now().Add(skew).UTC()
		h := http.Header{"Date": {now.Format(http.TimeFormat)}, "Retry-After": {now.Add(2 * time.Second).Format(http.TimeFormat)}}
		if wait := retryAfter(h); wait != 2*time.Second {
			t.Errorf("with the server's clock off by %v, the wait is %v", skew, wait)
		}
	}
}

// Package net moves on to a name's next address only if the dial has a deadline to divide among them.
func TestADialEndsBeforeItsRequestIsGivenUp(t *testing.T) {
	c := NewClient(Config{})
	bounded := errors.New("the dial has a deadline")
	dialer := &net.Dialer{ControlContext: func(ctx context.Context, _, _ string, _ syscall.RawConn) error {
		if deadline, ok := ctx.Deadline(); ok && time.Until(deadline) < defaultSilence {
			return bounded
		}
		return errors.New("the dial could outlast its request")
	}}
	if _, err := c.newTransport(dialer, nil).DialContext(t.Context(), "tcp", "127.0.0.1:1"); !errors.Is(err, bounded) {
		t.Error(err)
	}
}

// A drip gives one byte in 8 s.
type drip struct{ io.Reader }

func (d drip) Read(p []byte) (int, error) {
	time.Sleep(8 * time.Second)
	return d.Reader.Read(p[:1])
}

func TestTheRestOfACrawlingAnswerIsAskedForAgain(t *testing.T) {
	want := bytes.Repeat([]byte("0123456789"), 10)
	for slowAnswers, limit := range map[int]time.Duration{1: 30 * time.Second, len(want): 800 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			requests := 0
			f, _ := NewClient(Config{Transport: roundTripFunc(func(r *http.Request) (*http.Response, error) {
				w := httptest.NewRecorder()
				http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(want))
				resp := w.Result()
				if requests++; requests <= slowAnswers {
					resp.Body = io.NopCloser(drip{resp.Body})
				}
				return resp, nil
			})}).File("http://models.example.com/m")
			began := time.Now()
			answer, err := f.Get(t.Context(), 0, int64(len(want)))
			if err != nil {
				t.Fatal(err)
			}
			defer answer.Close()
			got, err := io.ReadAll(answer)
			took := time.Since(began)
			if err != nil || !bytes.Equal(got, want) || took > limit || requests > 1+int(took/defaultSilence) {
				t.Errorf("with %d slow answers, %d requests brought %q in %v (%v)", slowAnswers, requests, got, took, err)
			}
		})
	}
}

func TestASilentConnectionTakesTheIdleOnesWithIt(t *testing.T) {
	const conns = 4
	var (
		old     sync.Map
		arrived atomic.Int32
	)
	allArrived := make(chan struct{})
	ctx, timeOut := context.WithCancelCause(t.Context())
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, isOld := old.LoadOrStore(r.RemoteAddr, true)
		switch n := arrived.Add(1); {
		case n == conns:
			close(allArrived)
		case n == conns+1:
			timeOut(errSilent)
			<-r.Context().Done()
			return
		case isOld:
			w.WriteHeader(http.StatusGone)
			return
		}
		<-allArrived
		serveContents(w, r)
	}))
	defer server.Close()
	client := NewClient(Config{})
	defer client.Close()
	var requests sync.WaitGroup
	for i := range conns {
		requests.Go(func() {
			f, _ := client.File(fmt.Sprint(server.URL, "/", i))
			read(t, f)
		})
	}
	requests.Wait()

	f, _ := client.File(server.URL + "/0")
	if _, err := f.Get(ctx, 0, 1); !errors.Is(err, errSilent) {
		t.Fatal(err)
	}
	if _, err := read(t, f); err != nil {
		t.Errorf("the next request took an old connection: %v", err)
	}
}

func TestOnlyTheUserCanChooseAMirrorAtHome(t *testing.T) {
	var requests atomic.Int32
	mirror := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		requests.Add(1)
		if strings.Contains(r.URL.Path, "/resolve/") {
			http.Redirect(w, r, "/blob", http.StatusFound)
			return
		}
		serveContents(w, r)
	}))
	defer mirror.Close()
	client := NewClient(Config{Permit: Beside([]string{"203.0.113.1:1"}), Hub: Hub{Endpoint: mirror.URL}})
	defer client.Close()
	vetted := client.cfg.Transport.(*vettedProxy)
	vetted.choose = func(*url.URL) (*url.URL, error) { return nil, nil }
	vetted.direct = roundTripFunc(func(*http.Request) (*http.Response, error) { return nil, ErrForbidden })

	f, _ := client.File(mirror.URL + "/blob")
	if _, err := read(t, f); !errors.Is(err, ErrForbidden) || requests.Load() > 0 {
		t.Errorf("a signed address reached the mirror's site: %v", err)
	}
	f, _ = client.File(defaultEndpoint + "/owner/repo/resolve/main/m.gguf")
	for range 2 {
		if _, err := read(t, f); err != nil {
			t.Error(err)
		}
	}
}

func TestAnAddressThatMembersRefuseIsKnownBeforeItIsSigned(t *testing.T) {
	for _, c := range []struct {
		address, tracker string
		refused          bool
	}{
		{"http://localhost:8090/m", "203.0.113.1:1", true},
		{"http://127.0.0.1/m", "192.168.1.2:1", true},
		{"http://192.168.1.5/m", "swarm.example.org:1", true},
		{"http://nas.lan/m", "203.0.113.1:1", true},
		{"http://nas.lan/m", "192.168.1.2:1", false},
		{"http://192.168.1.5/m", "192.168.1.2:1", false},
		{"http://127.0.0.1/m", "127.0.0.1:1", false},
		{"https://models.example.com/m", "203.0.113.1:1", false},
		{"http://203.0.113.1/m", "203.0.113.1:1", false},
	} {
		if err := CheckForMembers(c.address, []string{c.tracker}); errors.Is(err, ErrForbidden) != c.refused {
			t.Errorf("%s, with a tracker at %s: %v", c.address, c.tracker, err)
		}
	}
}
