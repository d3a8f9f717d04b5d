package web

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net/http"
	"runtime/debug"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/node/chatter"
)

const (
	// replyPattern is the URL of one reply. The page chooses the id at random.
	replyPattern = "/ui/replies/{id}"

	// unwatchedLife is how long a reply keeps running, or is kept once finished, while no page is reading it.
	unwatchedLife = 2 * time.Minute

	maxReplies      = 32
	maxRequestBytes = 32 << 20
	maxReplyBytes   = 64 << 20
)

// Replies runs the page's chats independently of its HTTP requests, so that a reply survives a reload of the page. They
// are kept only in memory.
//
// PUT starts a reply from the body of a chat completion, and streams it. GET streams it again from its start, and DELETE
// ends it. With ?whole=1, GET answers 202 at once if the reply has not ended, since a browser has few connections to spare.
type Replies struct {
	mu   sync.Mutex
	byID map[string]*reply
}

// A reply records the chat API's response to one request. It implements http.ResponseWriter, so that the API can write to
// it.
type reply struct {
	header http.Header
	stop   context.CancelFunc

	mu     sync.Mutex
	status int
	// contentType is a copy of the Content-Type header. Readers cannot use header itself, since the API may still be
	// changing it.
	contentType string
	body        []byte
	done        bool
	changed     chan struct{}
	// followers counts the requests that are streaming this reply to a page.
	followers int
	// expiry deletes the reply after unwatchedLife. It runs only while no page is reading the reply.
	expiry *time.Timer
}

func (s *Replies) mount(mux *http.ServeMux, api http.Handler) {
	mux.HandleFunc("PUT "+replyPattern, func(w http.ResponseWriter, r *http.Request) { s.begin(w, r, api) })
	mux.HandleFunc("GET "+replyPattern, s.follow)
	mux.HandleFunc("DELETE "+replyPattern, func(_ http.ResponseWriter, r *http.Request) { s.forget(r.PathValue("id")) })
}

func (s *Replies) begin(w http.ResponseWriter, r *http.Request, api http.Handler) {
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxRequestBytes))
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	ctx, stop := context.WithCancel(chatter.AsPatient(context.WithoutCancel(r.Context())))
	id := r.PathValue("id")
	begun := &reply{header: make(http.Header), stop: stop, changed: make(chan struct{})}
	switch kept := s.add(id, begun); kept {
	case begun:
	case nil:
		stop()
		http.Error(w, "Too many replies are under way. Try again in two minutes.", http.StatusServiceUnavailable)
		return
	default: // A copy of the page's tab has asked for this reply already.
		stop()
		kept.copyTo(r.Context(), w)
		return
	}
	// Making the request cannot fail, since its method and its URL are constants.
	chat, _ := http.NewRequestWithContext(ctx, http.MethodPost, "/v1/chat/completions", bytes.NewReader(body))
	go func() {
		defer begun.update(func() { begun.done = true })
		// The API aborts a response by a panic, which the HTTP server catches only in its own goroutines. The page then
		// sees a reply that was cut off.
		defer func() {
			if cause := recover(); cause != nil && cause != http.ErrAbortHandler { //nolint:errorlint // A panic's value is never wrapped.
				slog.Error("the chat API panicked", "cause", cause, "stack", string(debug.Stack()))
			}
		}()
		api.ServeHTTP(begun, chat)
	}()
	begun.copyTo(r.Context(), w)
}

// add keeps r, unless another reply has its id or there is no room. It returns the reply that then has the id, if any.
func (s *Replies) add(id string, r *reply) *reply {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.byID) >= maxReplies || s.byID[id] != nil {
		return s.byID[id]
	}
	if s.byID == nil {
		s.byID = make(map[string]*reply)
	}
	s.byID[id] = r
	r.expiry = time.AfterFunc(unwatchedLife, func() { s.forget(id) })
	return r
}

func (s *Replies) follow(w http.ResponseWriter, r *http.Request) {
	s.mu.Lock()
	found := s.byID[r.PathValue("id")]
	s.mu.Unlock()
	if found == nil {
		http.Error(w, "The message never reached Kestrel, or else its reply was lost because Kestrel was restarted or this page was away for too long.", http.StatusNotFound)
		return
	}
	if r.FormValue("whole") != "" && !found.isDone() {
		w.WriteHeader(http.StatusAccepted)
		return
	}
	found.copyTo(r.Context(), w)
}

// isDone reports whether the reply has ended. Asking counts as reading it, so the reply is kept for longer.
func (r *reply) isDone() bool {
	r.addFollowers(0)
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.done
}

func (s *Replies) forget(id string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if r := s.byID[id]; r != nil {
		r.stop()
		r.expiry.Stop()
		delete(s.byID, id)
	}
}

func (r *reply) Header() http.Header { return r.header }

func (r *reply) WriteHeader(status int) {
	r.update(func() {
		if r.status == 0 {
			r.status = status
			r.contentType = r.header.Get("Content-Type")
		}
	})
}

func (r *reply) Write(b []byte) (int, error) {
	r.WriteHeader(http.StatusOK)
	r.update(func() {
		r.body = append(r.body, b...)
		if len(r.body) > maxReplyBytes {
			r.stop()
		}
	})
	return len(b), nil
}

// update calls change under the lock, and wakes the requests that are streaming the reply.
func (r *reply) update(change func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change()
	close(r.changed)
	r.changed = make(chan struct{})
}

func (r *reply) addFollowers(n int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.followers += n
	if r.followers == 0 {
		r.expiry.Reset(unwatchedLife)
	} else {
		r.expiry.Stop()
	}
}

// copyTo streams the reply to w from its start, until the reply is finished or ctx ends.
func (r *reply) copyTo(ctx context.Context, w http.ResponseWriter) {
	r.addFollowers(1)
	defer r.addFollowers(-1)
	for sent := 0; ; {
		r.mu.Lock()
		fresh := r.body[sent:]
		done := r.done
		changed := r.changed
		if sent == 0 && len(fresh) > 0 {
			w.Header().Set("Content-Type", r.contentType)
			w.WriteHeader(r.status)
		}
		r.mu.Unlock()

		if len(fresh) > 0 {
			_, _ = w.Write(fresh) // If the write fails, the page has disconnected, and ctx ends.
			_ = http.NewResponseController(w).Flush()
			sent += len(fresh)
		}
		if done {
			return
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}
