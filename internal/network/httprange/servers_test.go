package httprange

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// inProcess is a transport that calls a handler, so that a test can use a fake clock.
type inProcess http.HandlerFunc

func (h inProcess) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	h(w, r)
	resp := w.Result()
	resp.Request = r
	return resp, r.Context().Err()
}

func fileAt(cfg Config, address string, handler inProcess) *File {
	cfg.Transport = handler
	f, _ := NewClient(cfg).File(address)
	return f
}

func TestARedirectIsForgottenWhenItFails(t *testing.T) {
	for name, detour := range map[string]http.HandlerFunc{
		"a maintenance page": func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "Back soon.") },
		"a hung mirror":      func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() },
		"a busy mirror":      func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) },
	} {
		synctest.Test(t, func(t *testing.T) {
			requests := 0
			f := fileAt(Config{}, "http://example.org/file", func(w http.ResponseWriter, r *http.Request) {
				switch requests++; {
				case requests == 1:
					http.Redirect(w, r, "/detour", http.StatusFound)
				case requests > 2 && r.URL.Path == "/detour":
					detour(w, r)
				default:
					serveContents(w, r)
				}
			})
			for i, fails := range []bool{false, true, false} {
				if _, err := read(t, f); (err != nil) != fails {
					t.Errorf("%s: read %d gave %v", name, i, err)
				}
			}
		})
	}
}

func TestAShortRangeIsContinued(t *testing.T) {
	f := fileAt(Config{}, "http://example.org/file", func(w http.ResponseWriter, r *http.Request) {
		var first, last int
		fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &first, &last)
		r.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", first, min(last, first+2)))
		serveContents(w, r)
	})
	if got, err := read(t, f); got != "5678" || err != nil {
		t.Errorf("got %q and %v", got, err)
	}
}

func TestAShortRangeIsContinuedAfterABriefRefusal(t *testing.T) {
	for name, wantWhole := range map[string]bool{"the server limits its rate": true, "the server stays busy": false} {
		synctest.Test(t, func(t *testing.T) {
			var answeredAt time.Time
			f := fileAt(Config{}, "http://example.org/file", func(w http.ResponseWriter, r *http.Request) {
				if time.Since(answeredAt) < time.Second || (!wantWhole && !answeredAt.IsZero()) {
					w.WriteHeader(http.StatusTooManyRequests)
					return
				}
				answeredAt = time.Now()
				var first int
				fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-", &first)
				r.Header.Set("Range", fmt.Sprintf("bytes=%d-%[1]d", first))
				serveContents(w, r)
			})
			if got, err := read(t, f); (got == "5678" && err == nil) != wantWhole {
				t.Errorf("%s: got %q and %v", name, got, err)
			}
		})
	}
}

// readAtOnce makes 40 requests at once of a server that takes a second over each, and refuses those beyond a limit.
// It returns how many the server had at a time.
func readAtOnce(t *testing.T, limit int) (most int) {
	var mu sync.Mutex
	open := 0
	first := fileAt(Config{}, "http://example.org/part1", func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		if open == limit {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		open++
		most = max(most, open)
		mu.Unlock()
		time.Sleep(time.Second)
		mu.Lock()
		open--
		serveContents(w, r)
	})
	second, _ := first.client.File("http://example.org/part2")
	var reads sync.WaitGroup
	for i := range 40 {
		reads.Go(func() {
			if _, err := read(t, []*File{first, second}[i%2]); err != nil {
				t.Error(err)
			}
		})
	}
	reads.Wait()
	return most
}

func TestAServerThatLimitsConnectionsGetsFewer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { readAtOnce(t, 1) })
}

func TestAllRequestsToAServerShareOneLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if most := readAtOnce(t, 100); most != MaxRequests {
			t.Errorf("the server had %d requests at a time", most)
		}
	})
}

func TestRetryAfterOutlivesTheProcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cfg := Config{WaitFiles: []string{filepath.Join(t.TempDir(), "waits")}}
		requests := 0
		for _, want := range []int{1, 1, 1, 2} {
			read(t, fileAt(cfg, "http://example.org/file", func(w http.ResponseWriter, _ *http.Request) {
				requests++
				w.Header().Set("Retry-After", "3600")
				w.WriteHeader(http.StatusTooManyRequests)
			}))
			if requests != want {
				t.Fatalf("there have been %d requests, want %d", requests, want)
			}
			time.Sleep(21 * time.Minute)
		}
	})
}

func TestARedirectToPlainHTTPIsRefused(t *testing.T) {
	var plain atomic.Int32
	cfg := Config{KeepTLS: true, Hub: Hub{Endpoint: "https://hub.example", Token: "secret"}}
	f := fileAt(cfg, "https://hub.example/file", func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Scheme == "https" {
			http.Redirect(w, r, "http://hub.example"+r.URL.Path, http.StatusFound)
			return
		}
		plain.Add(1)
	})
	_, readErr := read(t, f)
	_, listErr := f.client.Locate(t.Context(), "hf:owner/repo")
	_, commitErr := f.client.Locate(t.Context(), "hf:owner/repo/model.gguf")
	for _, err := range []error{readErr, listErr, commitErr} {
		if !errors.Is(err, errNoTLS) || plain.Load() > 0 {
			t.Errorf("got %v, after %d plain requests", err, plain.Load())
		}
	}
}

func TestATranslatedLocalAddressIsLocal(t *testing.T) {
	for _, ip := range []string{"64:ff9b::192.168.1.1", "2002:c0a8:101::1"} {
		if err := Beside([]string{"203.0.113.1:1"})(netip.MustParseAddr(ip)); !errors.Is(err, ErrForbidden) {
			t.Errorf("%s: got %v", ip, err)
		}
	}
}

func TestASilentServerIsSoonGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := NewClient(Config{Transport: silentServer{}})
		defer client.Close()
		began := time.Now()
		if _, err := client.Open(t.Context(), "http://silent.example/m.gguf"); !errors.Is(err, errSilent) || time.Since(began) > time.Minute {
			t.Errorf("got %v after %v", err, time.Since(began))
		}
	})
}

// A silentServer accepts every request, and never answers.
type silentServer struct{}

func (silentServer) RoundTrip(r *http.Request) (*http.Response, error) {
	<-r.Context().Done()
	return nil, context.Cause(r.Context())
}

func TestAnAnswerOverPlainHTTPMayBeRefusedByItsAddress(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	errFar := fmt.Errorf("%w: too far", ErrRefused)
	var asked netip.Addr
	client := NewClient(Config{PermitPlain: func(ip netip.Addr) error {
		asked = ip
		return errFar
	}})
	defer client.Close()
	if _, err := client.Open(t.Context(), server.URL); !errors.Is(err, errFar) || !asked.IsLoopback() {
		t.Errorf("got %v, after asking about %v", err, asked)
	}
}

func TestAVolunteersMirrorIsTriedBeforeTheHub(t *testing.T) {
	for _, mirrorHasIt := range []bool{true, false} {
		var asked []string
		cfg := Config{Hub: Hub{Endpoint: "https://mirror.example", Token: "secret"}}
		f := fileAt(cfg, "https://huggingface.co/me/repo/resolve/aa/m.gguf", func(w http.ResponseWriter, r *http.Request) {
			asked = append(asked, r.Method+" "+r.URL.Host+" "+r.Header.Get("Authorization"))
			if r.URL.Host == "mirror.example" && !mirrorHasIt {
				http.NotFound(w, r)
				return
			}
			serveContents(w, r)
		})
		want := "[HEAD mirror.example Bearer secret GET mirror.example Bearer secret GET mirror.example Bearer secret]"
		if !mirrorHasIt {
			want = "[HEAD mirror.example Bearer secret HEAD huggingface.co  GET huggingface.co  GET huggingface.co ]"
		}
		_, first := read(t, f)
		_, second := read(t, f)
		if first != nil || second != nil || fmt.Sprint(asked) != want {
			t.Errorf("it asked %q, and got %v and %v", asked, first, second)
		}
	}
}

func TestRequestsAreSpacedForAServerThatAllowsNoBurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var last time.Time
		f := fileAt(Config{}, "https://example.org/m", func(w http.ResponseWriter, r *http.Request) {
			if time.Since(last) < time.Second/5 {
				w.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			last = time.Now()
			serveContents(w, r)
		})
		// Without a gap, the second of two requests in a row never succeeds.
		failures := 0
		for range 50 {
			if _, err := read(t, f); err != nil {
				failures++
			}
		}
		if failures > 5 {
			t.Errorf("%d of 50 requests failed", failures)
		}
	})
}

func TestAServerThatWasBusyForLongIsSoonAskedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		back := time.Now().Add(5 * time.Minute)
		f := fileAt(Config{}, "https://example.org/m", func(w http.ResponseWriter, r *http.Request) {
			time.Sleep(time.Millisecond)
			if time.Now().Before(back) {
				w.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			serveContents(w, r)
		})
		for _, err := read(t, f); err != nil; {
			_, err = read(t, f)
		}
		if late := time.Since(back); late > 10*time.Second {
			t.Errorf("it was asked %v after it came back", late)
		}
	})
}

func TestRequestsAreNotSpacedForAServerThatFailsNowAndThen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		requests := 0
		f := fileAt(Config{}, "https://example.org/m", func(w http.ResponseWriter, r *http.Request) {
			if requests++; requests%10 == 0 {
				w.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			serveContents(w, r)
		})
		began := time.Now()
		for range 100 {
			read(t, f)
		}
		if took := time.Since(began); took > 10*minWait {
			t.Errorf("100 requests, of which 10 failed, took %v", took)
		}
	})
}

func TestRandomRefusalsCostLittleMoreThanTheirWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 2))
		refusals := 0
		f := fileAt(Config{}, "https://example.org/m", func(w http.ResponseWriter, r *http.Request) {
			if random.IntN(10) == 0 {
				refusals++
				w.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			serveContents(w, r)
		})
		began := time.Now()
		for range 2000 {
			read(t, f)
		}
		if took := time.Since(began); took > 2*time.Duration(refusals)*minWait {
			t.Errorf("2,000 requests, of which %d failed, took %v", refusals, took)
		}
	})
}

// An expert has three ranges, which must all come within a chat's patience of a minute.
func TestAServerThatRefusesMostRequestsAtRandomStillFeedsAChat(t *testing.T) {
	var late error
	synctest.Test(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 2))
		f := fileAt(Config{}, "https://example.org/m", func(w http.ResponseWriter, r *http.Request) {
			// With no delay, a refusal would come just as the last wait ends, and so would not double it.
			time.Sleep(10 * time.Millisecond)
			if random.IntN(10) < 7 {
				w.WriteHeader(http.StatusTooManyRequests)
				return
			}
			serveContents(w, r)
		})
		const experts = 100
		for range experts {
			began := time.Now()
			for ranges := 0; ranges < 3; {
				if _, err := read(t, f); err == nil {
					ranges++
				}
			}
			if took := time.Since(began); took > time.Minute {
				late = fmt.Errorf("an expert took %v", took)
			}
		}
	})
	if late != nil {
		t.Error(late)
	}
}

func TestAServerThatCountsRefusedRequestsIsNotAskedMoreOften(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var last time.Time
		f := fileAt(Config{}, "https://example.org/m", func(w http.ResponseWriter, r *http.Request) {
			time.Sleep(10 * time.Millisecond)
			defer func() { last = time.Now() }()
			if time.Since(last) < 6*time.Second {
				w.WriteHeader(http.StatusTooManyRequests)
				return
			}
			serveContents(w, r)
		})
		answers := 0
		for range 100 {
			if _, err := read(t, f); err == nil {
				answers++
			}
		}
		if answers < 45 {
			t.Errorf("only %d of 100 requests were answered", answers)
		}
	})
}

func TestABusyOrWrongMirrorGivesWayToTheHub(t *testing.T) {
	for _, busy := range []bool{true, false} {
		var last string
		f := fileAt(Config{Hub: Hub{Endpoint: "https://mirror.example"}}, "https://huggingface.co/me/repo/resolve/aa/m.gguf", func(w http.ResponseWriter, r *http.Request) {
			if last = r.URL.Host; last == "mirror.example" && busy {
				w.Header().Set("Retry-After", "3600")
				w.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			serveContents(w, r)
		})
		if !busy {
			read(t, f)
			f.SentWrongBytes()
		}
		if _, err := read(t, f); err != nil || last != "huggingface.co" {
			t.Errorf("it last asked %s, and got %v", last, err)
		}
	}
}

func TestAMirrorIsLeftOnlyIfItStaysBusy(t *testing.T) {
	for refusals, wantHub := range map[int]bool{2: false, 1000: true} {
		synctest.Test(t, func(t *testing.T) {
			askedHub := false
			f := fileAt(Config{Hub: Hub{Endpoint: "https://mirror.example"}}, "https://huggingface.co/me/repo/resolve/aa/m.gguf", func(w http.ResponseWriter, r *http.Request) {
				askedHub = askedHub || r.URL.Host == "huggingface.co"
				if refusals--; refusals >= 0 && !askedHub {
					w.WriteHeader(http.StatusTooManyRequests)
					return
				}
				serveContents(w, r)
			})
			began := time.Now()
			for _, err := read(t, f); err != nil; {
				_, err = read(t, f)
			}
			if took := time.Since(began); askedHub != wantHub || took > 2*maxBackoff {
				t.Errorf("after %v, it had asked the hub: %v", took, askedHub)
			}
		})
	}
}

func TestWrongAnswersThatComeTogetherTurnFromASourceOnce(t *testing.T) {
	var last string
	f := fileAt(Config{Hub: Hub{Endpoint: "https://mirror.example"}}, "https://huggingface.co/me/repo/resolve/aa/m.gguf", func(w http.ResponseWriter, r *http.Request) {
		last = r.URL.Host
		serveContents(w, r)
	})
	for _, want := range []string{"mirror.example", "huggingface.co", "mirror.example"} {
		if _, err := read(t, f); err != nil || last != want {
			t.Errorf("it asked %s in place of %s, and got %v", last, want, err)
		}
		f.SentWrongBytes()
		f.SentWrongBytes()
	}
}

func TestARedirectIsFollowedOnAServerThatAllowsNoBurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var last time.Time
		f := fileAt(Config{}, "https://example.org/m", func(w http.ResponseWriter, r *http.Request) {
			if time.Since(last) < time.Second/5 {
				w.WriteHeader(http.StatusTooManyRequests)
				return
			}
			last = time.Now()
			if r.URL.Path == "/m" {
				http.Redirect(w, r, "/files/m", http.StatusFound)
				return
			}
			serveContents(w, r)
		})
		failures := 0
		for range 50 {
			if _, err := read(t, f); err != nil {
				failures++
			}
		}
		if failures > 10 {
			t.Errorf("%d of 50 requests failed", failures)
		}
	})
}

func TestARedirectThatHasWorkedOutlastsOneRefusal(t *testing.T) {
	for _, refusal := range []int{http.StatusTooManyRequests, http.StatusServiceUnavailable} {
		synctest.Test(t, func(t *testing.T) {
			var last time.Time
			target, redirects := "/first", 0
			f := fileAt(Config{}, "https://example.org/m", func(w http.ResponseWriter, r *http.Request) {
				isReplaced := r.URL.Path != "/m" && r.URL.Path != target
				if time.Since(last) < 5*time.Second || isReplaced {
					w.Header().Set("Retry-After", "5")
					w.WriteHeader(refusal)
					return
				}
				last = time.Now()
				if r.URL.Path == "/m" {
					redirects++
					http.Redirect(w, r, target, http.StatusFound)
					return
				}
				serveContents(w, r)
			})
			for range 20 {
				read(t, f)
			}
			if redirects != 1 {
				t.Errorf("with refusals of %d, the redirect took %d of the allowed requests", refusal, redirects)
			}

			target = "/second"
			began := time.Now()
			for _, err := read(t, f); err != nil && time.Since(began) < time.Hour; {
				_, err = read(t, f)
			}
			if took := time.Since(began); took > 20*time.Second {
				t.Errorf("with refusals of %d, it took %v to leave an address that stays busy", refusal, took)
			}
		})
	}
}

func TestARedirectToAnAddressThatStaysBusyIsGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		redirected := false
		f := fileAt(Config{}, "https://example.org/m", func(w http.ResponseWriter, r *http.Request) {
			switch {
			case r.URL.Path == "/busy":
				w.WriteHeader(http.StatusServiceUnavailable)
			case !redirected:
				redirected = true
				http.Redirect(w, r, "/busy", http.StatusFound)
			default:
				serveContents(w, r)
			}
		})
		read(t, f)
		read(t, f)
		if _, err := read(t, f); err != nil {
			t.Error(err)
		}
	})
}

func TestAPageThatAsksForALongWaitIsNotAskedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		back := time.Now().Add(10 * time.Second)
		f := fileAt(Config{}, "https://example.org/m", func(w http.ResponseWriter, r *http.Request) {
			switch {
			case r.URL.Path == "/maintenance":
				w.Header().Set("Retry-After", "35")
				w.WriteHeader(http.StatusServiceUnavailable)
			case time.Now().Before(back):
				http.Redirect(w, r, "/maintenance", http.StatusFound)
			default:
				serveContents(w, r)
			}
		})
		read(t, f)
		if _, err := read(t, f); err != nil {
			t.Error(err)
		}
	})
}

// A chat waits for a minute, so each needless wait may be the one that fails it.
func TestAPageAboutMaintenanceIsAskedAgainOnlyOnce(t *testing.T) {
	for _, waitS := range []int{10, 12, 15} {
		synctest.Test(t, func(t *testing.T) {
			wait := time.Duration(waitS) * time.Second
			back := time.Now().Add(2*wait + time.Second)
			f := fileAt(Config{}, "https://example.org/m", func(w http.ResponseWriter, r *http.Request) {
				switch {
				case r.URL.Path == "/maintenance":
					w.Header().Set("Retry-After", fmt.Sprint(waitS))
					w.WriteHeader(http.StatusServiceUnavailable)
				case time.Now().Before(back):
					http.Redirect(w, r, "/maintenance", http.StatusFound)
				default:
					serveContents(w, r)
				}
			})
			for _, err := read(t, f); err != nil; {
				_, err = read(t, f)
			}
			if late := time.Since(back); late > wait {
				t.Errorf("with a wait of %v, the file was read %v after it was back", wait, late)
			}
		})
	}
}
