package control

import (
	"bytes"
	"context"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// pingTimeout keeps a command from hanging when the other process is suspended.
const pingTimeout = 3 * time.Second

// Client calls another kestrel process on the same data folder. It implements Process and Chatter.
type Client struct {
	at      endpoint
	dataDir string
}

// Find returns a client for the process that is running on dataDir, if there is one, it answers, and it offers a chatter.
func Find(ctx context.Context, dataDir string) (*Client, bool) {
	c, ok := FindProcess(ctx, dataDir)
	return c, ok && !c.at.NoChatter
}

// FindProcess is like Find, but also returns a process that offers no chatter.
func FindProcess(ctx context.Context, dataDir string) (*Client, bool) {
	return findWithin(ctx, dataDir, pingTimeout)
}

// FindPatiently is like Find, but waits while the process that has dataDir leaves the call unanswered, as it does when it has no
// file descriptor for it. It calls slow once Find would have given up.
func FindPatiently(ctx context.Context, dataDir string, slow func()) (*Client, bool) {
	if !node.InUse(dataDir) {
		return Find(ctx, dataDir)
	}
	defer time.AfterFunc(pingTimeout, slow).Stop()
	c, ok := findWithin(ctx, dataDir, durable.DescriptorPatience)
	return c, ok && !c.at.NoChatter
}

func findWithin(ctx context.Context, dataDir string, timeout time.Duration) (*Client, bool) {
	c := &Client{dataDir: dataDir}
	raw, err := durable.ReadSecret(filepath.Join(dataDir, fileName))
	if err != nil || json.Unmarshal(raw, &c.at) != nil || !c.at.holds(dataDir) {
		return nil, false
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	alive, err := call[bool](ctx, c, "/ping", arguments{}, chatter.Callbacks{})
	return c, alive && err == nil
}

// Successor returns a client for the process that has taken the place of this client's, if one has, and it offers a chatter.
func (c *Client) Successor(ctx context.Context) (*Client, bool) {
	next, found := Find(ctx, c.dataDir)
	return next, found && next.at.Secret != c.at.Secret
}

// Swarm returns the key of the operator whose swarm the chatter is in.
func (c *Client) Swarm() []byte { return c.at.Swarm }

func (c *Client) Chat(ctx context.Context, model string, req engine.Request, out chatter.Callbacks) (engine.Result, error) {
	return call[engine.Result](ctx, c, "/chat", arguments{Model: model, Request: req, WantsVersion: out.Version != nil}, out)
}

func (c *Client) List(ctx context.Context) ([]inventory.Model, error) {
	return call[[]inventory.Model](ctx, c, "/list", arguments{}, chatter.Callbacks{})
}

func (c *Client) Show(ctx context.Context, model string) (inventory.Model, error) {
	return call[inventory.Model](ctx, c, "/show", arguments{Model: model}, chatter.Callbacks{})
}

func (c *Client) Forecast(ctx context.Context, model string) (chatter.Forecast, error) {
	return call[chatter.Forecast](ctx, c, "/forecast", arguments{Model: model}, chatter.Callbacks{})
}

func (c *Client) Pull(ctx context.Context, model string, all bool) (inventory.Model, error) {
	return call[inventory.Model](ctx, c, "/pull", arguments{Model: model, All: all}, chatter.Callbacks{})
}

func (c *Client) FetchWhenIdle(ctx context.Context, model string, goal inventory.Goal) (inventory.Model, error) {
	return call[inventory.Model](ctx, c, "/idle", arguments{Model: model, Goal: goal}, chatter.Callbacks{})
}

func (c *Client) Import(ctx context.Context, model, path string) (inventory.Model, error) {
	return callWithPath[inventory.Model](ctx, c, "/import", model, path)
}

func (c *Client) Copy(ctx context.Context, model, path string) (inventory.Model, error) {
	return callWithPath[inventory.Model](ctx, c, "/copy", model, path)
}

// probeBeside returns a path in absolute form, and an empty file that it has made in the same folder. See arguments.Probe.
func probeBeside(path string) (absolute string, probe *os.File, err error) {
	absolute, err = gguf.AbsPath(path)
	if err != nil {
		return "", nil, err
	}
	probe, err = os.CreateTemp(filepath.Dir(absolute), ".kestrel-*"+durable.TempSuffix)
	if err != nil {
		return "", nil, fmt.Errorf("cannot write %s: %w", absolute, err)
	}
	return absolute, probe, nil
}

func (c *Client) Move(ctx context.Context, model, path string) (chatter.Exported, error) {
	path, probe, err := probeBeside(path)
	if err != nil {
		return chatter.Exported{}, err
	}
	defer durable.Discard(probe)
	return call[chatter.Exported](ctx, c, "/move", arguments{Model: model, Path: path, Probe: probe.Name()}, chatter.Callbacks{})
}

func (c *Client) Export(ctx context.Context, model, path string) (chatter.Exported, error) {
	path, probe, err := probeBeside(path)
	if err != nil {
		return chatter.Exported{}, err
	}
	defer durable.Discard(probe)
	writes, err := call[bool](ctx, c, "/writes", arguments{Probe: probe.Name()}, chatter.Callbacks{})
	if err != nil {
		return chatter.Exported{}, err
	}
	if writes {
		return call[chatter.Exported](ctx, c, "/export", arguments{Model: model, Path: path, Probe: probe.Name()}, chatter.Callbacks{})
	}
	durable.Discard(probe)
	return chatter.ReceiveExport(path, func(sink chatter.ExportSink) (chatter.Exported, error) {
		to, err := chatter.MeasureDestination(path, filepath.Join(c.dataDir, wire.Chatter.String(), node.SlicesDir))
		if err != nil {
			return chatter.Exported{}, err
		}
		return c.StreamExport(ctx, model, to, sink)
	})
}

func (c *Client) StreamExport(ctx context.Context, model string, to chatter.Destination, sink chatter.ExportSink) (chatter.Exported, error) {
	return callWithLines[chatter.Exported](ctx, c, "/stream-export", arguments{Model: model, Destination: to}, func(l line) error {
		if l.Exported != nil {
			return sink.Write(*l.Exported)
		}
		var paths []string
		for _, path := range l.Paths {
			paths = append(paths, string(path))
		}
		return sink.Begin(paths)
	})
}

func (c *Client) Remove(ctx context.Context, model string) (int64, error) {
	return call[int64](ctx, c, "/remove", arguments{Model: model}, chatter.Callbacks{})
}

func (c *Client) KeepAlive(ctx context.Context, model string, keepAlive time.Duration) (bool, error) {
	return call[bool](ctx, c, "/keep-alive", arguments{Model: model, KeepAlive: keepAlive}, chatter.Callbacks{})
}

func (c *Client) Prune(ctx context.Context) (int64, error) {
	return call[int64](ctx, c, "/prune", arguments{}, chatter.Callbacks{})
}

func (c *Client) Progress(ctx context.Context) (chatter.Progress, error) {
	return call[chatter.Progress](ctx, c, "/progress", arguments{}, chatter.Callbacks{})
}

func (c *Client) Status(ctx context.Context) (Status, error) {
	return call[Status](ctx, c, "/status", arguments{}, chatter.Callbacks{})
}

func (c *Client) Change(ctx context.Context, name, value string, force bool) (bool, error) {
	return call[bool](ctx, c, "/change", arguments{Name: name, Value: value, Force: force}, chatter.Callbacks{})
}

func (c *Client) Stop(ctx context.Context) error {
	_, err := call[bool](ctx, c, "/stop", arguments{}, chatter.Callbacks{})
	return err
}

func callWithPath[T any](ctx context.Context, c *Client, method, model, path string) (result T, err error) {
	path, err = gguf.AbsPath(path) // The other process has a different working folder.
	if err != nil {
		return result, err
	}
	return call[T](ctx, c, method, arguments{Model: model, Path: path}, chatter.Callbacks{})
}

func call[T any](ctx context.Context, c *Client, method string, args arguments, out chatter.Callbacks) (T, error) {
	return callWithLines[T](ctx, c, method, args, func(l line) error {
		switch {
		case l.Version != nil:
			out.Version(*l.Version)
		case l.Notice != "":
			if out.Notice != nil {
				out.Notice(l.Notice)
			}
		case out.Piece != nil:
			var piece engine.Piece
			if err := gob.NewDecoder(bytes.NewReader(l.Piece)).Decode(&piece); err != nil {
				return lost(err)
			}
			return out.Piece(piece)
		}
		return nil
	})
}

// callWithLines makes a call, and passes each line of the response but the last to take.
func callWithLines[T any](ctx context.Context, c *Client, method string, args arguments, take func(line) error) (result T, err error) {
	var body bytes.Buffer
	if err := gob.NewEncoder(&body).Encode(args); err != nil {
		return result, err
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+c.at.Addr+method, &body)
	if err != nil {
		return result, err
	}
	req.Header.Set("Authorization", c.at.Secret)
	transport := &http.Transport{TLSClientConfig: trustOnly(c.at.Certificate), DisableKeepAlives: true}
	resp, err := transport.RoundTrip(req)
	if err != nil {
		return result, lost(err)
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return result, lost(errors.New(resp.Status))
	}
	for lines := json.NewDecoder(resp.Body); ; {
		var l line
		switch err := lines.Decode(&l); {
		case err != nil:
			return result, lost(err)
		case l.Error != "":
			return result, errors.New(l.Error)
		case l.Result != nil:
			err := json.Unmarshal(l.Result, &result)
			return result, err
		}
		if err := take(l); err != nil {
			return result, err
		}
	}
}

func lost(err error) error {
	return fmt.Errorf("lost the connection to the kestrel that is running on this data folder: %w", err)
}
