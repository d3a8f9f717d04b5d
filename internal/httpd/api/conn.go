package api

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
)

// writeTimeout ends a chat whose client has stopped reading, which releases the slices that the chat holds.
const writeTimeout = time.Minute

// Dialect turns a failure into the JSON error body of one API.
type Dialect func(*Failure) any

// Handler returns an HTTP handler that calls serve. If serve fails, the handler sends the error in this API's format.
func (d Dialect) Handler(serve func(*Conn) error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c := &Conn{Request: r, w: w}
		err := serve(c)
		switch {
		case err == nil:
		case !c.started:
			d.Refuse(w, failureOf(err))
		default:
			// Status 200 has already been sent, and clients would take any complete JSON body for an empty reply. So the
			// handler writes the error without its last brace, and aborts the connection before the body ends. The abort
			// alone would not do, since a proxy that speaks HTTP/1.0 takes it for the end of the body.
			c.write("application/json", strings.TrimSuffix(encode(d(failureOf(err))), "}"))
			panic(http.ErrAbortHandler)
		}
	})
}

// Refuse answers a request with a failure.
func (d Dialect) Refuse(w http.ResponseWriter, f *Failure) {
	// The header X-Should-Retry turns off the official clients' two automatic retries. The node has already waited as long
	// as is useful, and each retry would make the user wait that long again.
	w.Header().Set("X-Should-Retry", "false")
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(f.Status)
	_ = json.NewEncoder(w).Encode(d(f)) // The write fails only if the client has disconnected.
}

// Conn is one HTTP request and its response. It delays the response's header until the first write, so that an early failure
// can still set the status. Its writes return no error, because a failed write cancels the request's context.
type Conn struct {
	Request *http.Request

	w       http.ResponseWriter
	started bool
	wroteAt time.Time
	// version is the version of the model that is replying. It is zero until the reply's first piece.
	version chatter.Version
	// odds holds those of the reply's tokens that TakeOdds has yet to return.
	odds []engine.Odds
}

// Context returns the request's context.
func (c *Conn) Context() context.Context { return c.Request.Context() }

// Read decodes the request's body as Unmarshal does.
func (c *Conn) Read(v any, harmless ...string) error {
	// The whole body is read first, because Go's HTTP server notices that a client has disconnected only after that.
	body, err := io.ReadAll(http.MaxBytesReader(c.w, c.Request.Body, MaxRequestBytes))
	if _, tooLarge := errors.AsType[*http.MaxBytesError](err); tooLarge {
		return TooLarge("the limit is %d bytes", MaxRequestBytes)
	}
	if countObjects(body) > maxRequestObjects {
		return TooLarge("the limit is %d JSON objects, such as messages, parts and tools", maxRequestObjects)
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

// Line sends one value in a stream of newline-delimited JSON.
func (c *Conn) Line(v any) { c.write("application/x-ndjson", encode(v)+"\n") }

// Event sends a server-sent event with JSON data. The name may be empty.
func (c *Conn) Event(name string, data any) {
	if name != "" {
		name = "event: " + name + "\n"
	}
	c.RawEvent(name + "data: " + encode(data))
}

// RawEvent sends one server-sent event whose lines the caller has already formatted.
func (c *Conn) RawEvent(lines string) { c.write("text/event-stream", lines+"\n\n") }

func (c *Conn) write(contentType, text string) {
	if !c.started {
		c.started = true
		c.w.Header().Set("Content-Type", contentType)
		c.w.Header().Set("Cache-Control", "no-store")
		c.w.Header().Set("X-Accel-Buffering", "no") // This stops an nginx proxy from buffering the stream.
	}
	c.wroteAt = time.Now()
	control := http.NewResponseController(c.w)
	// The error is ignored: a ResponseWriter that does not support deadlines is still usable.
	_ = control.SetWriteDeadline(time.Now().Add(writeTimeout))
	_, _ = io.WriteString(c.w, text)
	_ = control.Flush()
}

// Object is a JSON object in an answer.
type Object = map[string]any

func encode(v any) string {
	text, err := json.Marshal(v)
	if err != nil {
		panic(err) // Marshal cannot fail, since responses hold only plain values and JSON that has been validated.
	}
	return string(text)
}
