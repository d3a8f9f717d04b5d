//go:build linux

package main

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	webModel = "web"
	webLies  = "a lying web server"
)

// A webServer serves the models' files from a machine of its own. It never lies to the operator, who signs what it sends.
type webServer struct {
	swarm *swarm
	addr  string
	lying atomic.Bool
	lies  atomic.Int64
}

// serveWeb starts a web server that lasts as long as the swarm.
func serveWeb(s *swarm) (*webServer, error) {
	host, err := s.internet.Host()
	if err != nil {
		return nil, err
	}
	w := &webServer{swarm: s, addr: net.JoinHostPort(host.Addr.String(), "80")}
	return w, host.Do(func() error {
		listener, err := net.Listen("tcp", w.addr)
		if err != nil {
			return err
		}
		server := &http.Server{Handler: w, ReadHeaderTimeout: hang}
		context.AfterFunc(s.life, func() { server.Close() })
		go server.Serve(listener) //nolint:errcheck // it ends with the swarm
		return nil
	})
}

func (w *webServer) url(file string) string { return "http://" + w.addr + "/" + file }

func (w *webServer) ServeHTTP(out http.ResponseWriter, r *http.Request) {
	file, err := os.ReadFile(filepath.Join(w.swarm.dir, "disks", path.Base(r.URL.Path)))
	if err != nil {
		http.NotFound(out, r)
		return
	}
	if w.lying.Load() && !strings.HasPrefix(r.RemoteAddr, w.swarm.seed.host.Addr.String()+":") {
		w.lies.Add(1)
		switch rand.IntN(8) {
		case 0:
			out.Header().Set("Retry-After", "1")
			http.Error(out, "busy", http.StatusServiceUnavailable)
			return
		case 1:
			panic(http.ErrAbortHandler)
		case 2:
			r.Header.Del("Range")
		case 3:
			file = file[:len(file)/2]
		default:
			for at := rand.IntN(sliceBytes); at < len(file); at += sliceBytes {
				file[at] ^= 1
			}
		}
	}
	http.ServeContent(out, r, "", time.Time{}, bytes.NewReader(file))
}

// lie has the server refuse, hang up, ignore ranges and send wrong bytes, for as long as f runs.
func (w *webServer) lie(f func()) {
	began := time.Now()
	w.lying.Store(true)
	f()
	w.lying.Store(false)
	w.swarm.record.add(event{Node: "the web server", Began: began, Fault: &fault{Kind: webLies, Role: "web server"}})
	w.swarm.faults.Add(1)
}

// injectFaults has the server lie now and then, until ctx ends.
func (w *webServer) injectFaults(ctx context.Context) {
	s := w.swarm
	for rng := s.rng("faults", "web"); sleep(ctx, between(rng, 0, s.rest/2)); {
		w.lie(func() { sleep(ctx, drawLength(rng)) })
	}
}

// tryLyingWeb publishes a model whose only source lies at first. Every chatter must get the right reply all the same.
func (s *swarm) tryLyingWeb() {
	const name = "web.gguf"
	full := &fullCopy{program: s.kestrel, file: s.generate(name, 1000, 16)}
	var users sync.WaitGroup
	s.web.lie(func() {
		before := s.web.lies.Load()
		s.publish(webModel, s.web.url(name))
		for _, m := range s.chatters {
			users.Go(func() {
				m.chatting.Lock()
				defer m.chatting.Unlock()
				m.take(&turn{Model: webModel, Prompt: m.name, Tokens: 4}, full, m.api.askMetered)
			})
		}
		s.await(verified, "the web server has lied to volunteers", hang, func() bool { return s.web.lies.Load() > before })
		sleep(s.life, 3*time.Second)
	})
	users.Wait()
	s.operate("withdraw", webModel)
}
