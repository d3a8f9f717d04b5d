package control

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"crypto/tls"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
	"github.com/kestrel-commons/kestrel/internal/store"
)

const (
	maxRequestBytes = 16 << 20
	rewritePause    = 250 * time.Millisecond
	// answerGrace is how long Close waits for a change or a stop to be answered.
	answerGrace = 5 * time.Second
)

// Server answers calls from other processes. A nil Server does nothing, and its methods are safe to call.
type Server struct {
	http *http.Server
	path string
	// calls counts the calls that are in progress.
	calls atomic.Int32
	// changes counts those that change or stop the process. Such a call may itself be why the server is being closed.
	changes atomic.Int32

	// stop cancels the goroutine that keeps trying to write the file with the server's address.
	stop    func()
	writing sync.WaitGroup
}

// Offer lets other processes call process and its chatter, until the server is closed. The caller must hold dataDir's lock,
// and swarm is the operator's public key. Each call that needs a chatter gets it from open, which may start one; if open is
// nil, such calls fail. On a full disk, other processes find the server only once there is room to write its address.
func Offer(dataDir string, swarm []byte, process Process, open func() (Chatter, error)) (*Server, error) {
	certificate, err := newCertificate()
	if err != nil {
		return nil, err
	}
	listener, err := tls.Listen("tcp", "127.0.0.1:0", &tls.Config{MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{certificate}})
	if err != nil {
		return nil, err
	}
	at := endpoint{
		Addr: listener.Addr().String(), Certificate: certificate.Certificate[0], Secret: rand.Text(),
		Swarm: swarm, NoChatter: open == nil, Folder: durable.IDOf(dataDir),
	}
	s := &Server{
		http: &http.Server{
			ReadHeaderTimeout: 10 * time.Second,
			ErrorLog:          log.New(io.Discard, "", 0), // The client reports a failed TLS handshake, so the server need not log it.
		},
		path: filepath.Join(dataDir, fileName),
	}
	s.http.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		s.calls.Add(1)
		defer s.calls.Add(-1)
		if r.URL.Path == "/change" || r.URL.Path == "/stop" {
			s.changes.Add(1)
			defer s.changes.Add(-1)
		}
		handler{at.Secret, process, open}.ServeHTTP(w, r)
	})
	raw, err := json.Marshal(at)
	if err != nil {
		listener.Close()
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	s.stop = stop
	if s.write(raw) != nil {
		s.writing.Go(func() { s.keepWriting(ctx, raw) })
	}
	go s.http.Serve(listener) //nolint:errcheck // Serve normally returns only on Close. If it fails, callers get an error.
	return s, nil
}

// write writes the file with the server's address and secret.
func (s *Server) write(raw []byte) error {
	path, _ := filepath.Abs(s.path) // Without a working folder, the write fails too.
	return durable.WriteSecret(s.path, raw, fmt.Sprintf("%x.control", sha256.Sum256([]byte(path))))
}

// keepWriting retries writing the file with the server's address, until that works or ctx ends.
func (s *Server) keepWriting(ctx context.Context, raw []byte) {
	for ctxtime.Sleep(ctx, rewritePause) {
		if s.write(raw) == nil {
			return
		}
	}
}

// Drain returns once no call is in progress, or ctx has ended. It calls slow if that takes more than a second.
func (s *Server) Drain(ctx context.Context, slow func()) {
	defer time.AfterFunc(time.Second, slow).Stop()
	if s != nil {
		awaitZero(ctx, &s.calls)
	}
}

// awaitZero returns once count is zero, or ctx has ended.
func awaitZero(ctx context.Context, count *atomic.Int32) {
	for count.Load() > 0 && ctx.Err() == nil {
		time.Sleep(20 * time.Millisecond)
	}
}

// Close deletes the file with the server's address, stops the server, and cancels the calls in progress. It first lets
// any change or stop be answered.
func (s *Server) Close() error {
	if s == nil {
		return nil
	}
	s.stop()
	s.writing.Wait()
	err := os.Remove(s.path)
	ctx, cancel := context.WithTimeout(context.Background(), answerGrace)
	defer cancel()
	awaitZero(ctx, &s.changes)
	return errors.Join(err, s.http.Close())
}

type handler struct {
	secret  string
	process Process
	open    func() (Chatter, error)
}

func (h handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte(h.secret)) != 1 {
		http.Error(w, "the request lacks the secret of this kestrel's control socket", http.StatusForbidden)
		return
	}
	// The whole body is read first, because Go's HTTP server notices that a caller has disconnected only after that.
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxRequestBytes))
	var args arguments
	if err != nil || gob.NewDecoder(bytes.NewReader(body)).Decode(&args) != nil {
		http.Error(w, "cannot decode the arguments of a call on the control socket", http.StatusBadRequest)
		return
	}
	send := func(l line) error {
		if l.Version != nil && !args.WantsVersion {
			return nil
		}
		if err := json.NewEncoder(w).Encode(l); err != nil {
			return err
		}
		return http.NewResponseController(w).Flush()
	}
	result, err := h.call(r.Context(), r.URL.Path, args, send, chatter.Callbacks{
		Version: func(version chatter.Version) { _ = send(line{Version: &version}) },
		Notice:  func(notice string) { _ = send(line{Notice: notice}) },
		Piece: func(piece engine.Piece) error {
			var encoded bytes.Buffer
			if err := gob.NewEncoder(&encoded).Encode(piece); err != nil {
				return err
			}
			return send(line{Piece: encoded.Bytes()})
		},
	})
	var last line
	if err == nil {
		last.Result, err = json.Marshal(result)
	}
	if err != nil {
		last.Error = store.ExplainFull(err).Error()
	}
	_ = send(last) // The write fails only if the caller has disconnected.
}

func (h handler) call(ctx context.Context, method string, args arguments, send lineSink, out chatter.Callbacks) (any, error) {
	switch method {
	case "/ping":
		return true, nil
	case "/status":
		return h.process.Status(ctx)
	case "/change":
		return h.process.Change(ctx, args.Name, args.Value, args.Force)
	case "/writes":
		return canWriteBeside(args.Probe), nil
	case "/stop":
		return true, h.process.Stop(ctx)
	}
	if h.open == nil {
		return nil, errors.New("the kestrel that is running on this data folder cannot chat for other commands; wait for it to finish")
	}
	c, err := h.open()
	if err != nil {
		return nil, err
	}
	switch method {
	case "/chat":
		return chatter.Queued(ctx, out, func(ctx context.Context, out chatter.Callbacks) (engine.Result, error) {
			return c.Chat(ctx, args.Model, args.Request, out)
		})
	case "/list":
		return c.List(ctx)
	case "/show":
		return c.Show(ctx, args.Model)
	case "/forecast":
		return c.Forecast(ctx, args.Model)
	case "/pull":
		return c.Pull(ctx, args.Model, args.All)
	case "/idle":
		return c.FetchWhenIdle(ctx, args.Model, args.Goal)
	case "/import":
		return c.Import(ctx, args.Model, args.Path)
	case "/copy":
		return c.Copy(ctx, args.Model, args.Path)
	case "/export":
		if err := takeProbe(args.Probe); err != nil {
			return nil, err
		}
		return c.Export(ctx, args.Model, args.Path)
	case "/move":
		if err := takeProbe(args.Probe); err != nil {
			return nil, err
		}
		return c.Move(ctx, args.Model, args.Path)
	case "/stream-export":
		return c.StreamExport(ctx, args.Model, args.Destination, send)
	case "/remove":
		return c.Remove(ctx, args.Model)
	case "/keep-alive":
		return c.KeepAlive(ctx, args.Model, args.KeepAlive)
	case "/prune":
		return c.Prune(ctx)
	case "/progress":
		return c.Progress(ctx)
	}
	return nil, fmt.Errorf("the kestrel that is running on this data folder is another version, which does not know the call %s; restart it with this version", method)
}

// A lineSink sends one line of a response. It implements chatter.ExportSink.
type lineSink func(line) error

func (send lineSink) Begin(paths []string) error {
	var l line
	for _, path := range paths {
		l.Paths = append(l.Paths, []byte(path))
	}
	return send(l)
}

func (send lineSink) Write(piece chatter.ExportPiece) error { return send(line{Exported: &piece}) }

// canWriteBeside reports whether this process sees a file that its caller has made, and can make one in the same folder.
func canWriteBeside(probe string) bool {
	if _, err := os.Stat(probe); err != nil {
		return false
	}
	own, err := os.CreateTemp(filepath.Dir(probe), ".kestrel-*"+durable.TempSuffix)
	if err == nil {
		durable.Discard(own)
	}
	return err == nil
}

// takeProbe returns an error if this process cannot see a file that its caller has made. A service may have a /tmp of its
// own, for example, where an exported file would be out of the caller's sight, and be deleted when the service stops.
func takeProbe(path string) error {
	if path == "" {
		return nil
	}
	if _, err := os.Stat(path); err != nil {
		return fmt.Errorf("the kestrel that is running on this data folder would write the file, but it does not see the folder %s as this command does; "+
			"export into the data folder, or stop that kestrel first", filepath.Dir(path))
	}
	// The file is removed at once, since the caller may be killed during a long export.
	if strings.HasSuffix(path, durable.TempSuffix) {
		_ = os.Remove(path)
	}
	return nil
}
