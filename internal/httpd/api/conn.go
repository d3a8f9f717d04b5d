package api

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/kestrel-commons/kestrel/internal/node"
)

const (
	maxRequestBytes = 16 << 20
	// writeTimeout frees the slices of a chat whose client has stopped reading.
	writeTimeout = time.Minute
)

// Dialect is how an API words a failure.
type Dialect func(*Failure) any

// Handler returns an HTTP handler that calls serve, and reports its error in the dialect.
func (d Dialect) Handler(serve func(*Conn) error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c := &Conn{Request: r, w: w}
		err := serve(c)
		switch {
		case err == nil:
		case !c.started:
			d.Refuse(w, failureOf(err))
		default:
			// Status 200 has been sent, and clients would take any JSON for an empty reply.
			// So the body says why, and the connection is cut before the body's end.
			c.JSON(d(failureOf(err)))
			panic(http.ErrAbortHandler)
		}
	})
}

// Refuse answers a request with a failure.
func (d Dialect) Refuse(w http.ResponseWriter, f *Failure) {
	// The node has already tried for as long as is useful. The official clients
	// would silently make their user wait that long twice more.
	w.Header().Set("X-Should-Retry", "false")
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(f.Status)
	_ = json.NewEncoder(w).Encode(d(f)) // a client that has gone needs no answer
}

// Conn is one request and its answer. It sends no header before it has to, so that an early failure gets its status.
// Writes return no error: one that fails ends the request's context.
type Conn struct {
	Request *http.Request

	w       http.ResponseWriter
	started bool
	wroteAt time.Time
	version node.Version // zero until the first piece of a reply
}

// Context returns the request's context.
func (c *Conn) Context() context.Context { return c.Request.Context() }

// Read decodes the request's body as Unmarshal does.
func (c *Conn) Read(v any, harmless ...string) error {
	// The server notices that a client has gone only once the body has been read to its end.
	body, err := io.ReadAll(http.MaxBytesReader(c.w, c.Request.Body, maxRequestBytes))
	if _, tooLarge := errors.AsType[*http.MaxBytesError](err); tooLarge {
		return Fail(http.StatusRequestEntityTooLarge, "too_large", "a request may have up to %d bytes", maxRequestBytes)
	}
	if err == nil {
		err = Unmarshal(body, v, harmless...)
	}
	if err != nil {
		return Fail(http.StatusBadRequest, "invalid_request", "cannot use this request: %w", err)
	}
	return nil
}

// JSON sends the whole answer.
func (c *Conn) JSON(v any) { c.write("application/json", encode(v)+"\n") }

// Line sends one line of a stream of JSON.
func (c *Conn) Line(v any) { c.write("application/x-ndjson", encode(v)+"\n") }

// Event sends a server-sent event, which need not have a name.
func (c *Conn) Event(name string, data any) {
	if name != "" {
		name = "event: " + name + "\n"
	}
	c.RawEvent(name + "data: " + encode(data))
}

// RawEvent sends lines of an event stream as they are.
func (c *Conn) RawEvent(lines string) { c.write("text/event-stream", lines+"\n\n") }

func (c *Conn) write(contentType, text string) {
	if !c.started {
		c.started = true
		c.w.Header().Set("Content-Type", contentType)
		c.w.Header().Set("Cache-Control", "no-store")
		c.w.Header().Set("X-Accel-Buffering", "no") // for nginx
	}
	c.wroteAt = time.Now()
	control := http.NewResponseController(c.w)
	_ = control.SetWriteDeadline(time.Now().Add(writeTimeout)) // not every writer has deadlines
	_, _ = io.WriteString(c.w, text)
	_ = control.Flush()
}

// Object is a JSON object in an answer.
type Object = map[string]any

func encode(v any) string {
	text, err := json.Marshal(v)
	if err != nil {
		panic(err) // answers hold only plain values, and JSON that has been checked
	}
	return string(text)
}
