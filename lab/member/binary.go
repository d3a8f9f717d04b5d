//go:build linux

package member

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/lab/scenario"
	"github.com/kestrel-commons/kestrel/lab/workload"
)

// FindBinary returns the path of the kestrel program: beside this one, or else on the PATH.
func FindBinary() (string, error) {
	self, err := os.Executable()
	if err != nil {
		return "", err
	}
	for _, name := range []string{filepath.Join(filepath.Dir(self), "kestrel"), "kestrel"} {
		if path, err := exec.LookPath(name); err == nil {
			return path, nil
		}
	}
	return "", errors.New("no kestrel program is beside this one; build both with `go build -o bin/ ./cmd/...`")
}

// Binary is the System that runs the kestrel program as its users do, and chats
// through its API. From outside, the waits for single slices cannot be seen.
func Binary(ctx context.Context, spec Spec, log *slog.Logger) (Peer, error) {
	if spec.Role == scenario.Tracker && slices.ContainsFunc(spec.Models, func(m Model) bool { return m.Before }) {
		// The start phase switches pacing off and on again, which the program has no means for.
		return Kestrel(false)(ctx, spec, log)
	}
	path, err := FindBinary()
	if err != nil {
		return nil, err
	}
	data, err := dataFolder(spec)
	if err != nil {
		return nil, err
	}
	b := &binary{model: spec.Model, started: spec.Started}
	args := append(verb(spec), "--data", data, "--join", spec.Invite, "--listen", spec.Listen,
		"--http", "127.0.0.1:0", "--json", "--tethered", fmt.Sprint("--verbose=", spec.Debug))
	b.Child, err = StartChild(path, args...)
	if err != nil {
		return nil, err
	}
	var started struct{ URL string }
	if err := b.Output.Decode(&started); err != nil {
		return nil, fmt.Errorf("%s did not start: %w", path, err)
	}
	b.url = started.URL
	return b, nil
}

func verb(spec Spec) []string {
	disk := fmt.Sprint(spec.DiskBytes, "B")
	switch spec.Role {
	case scenario.Tracker:
		return []string{"tracker", fmt.Sprint("--new-swarm=", spec.NewSwarm)}
	case scenario.Seed:
		return []string{"seed"}
	case scenario.Donor:
		return []string{"donate", "--disk", disk}
	default:
		return []string{"serve", "--cache", disk, "--token-time", spec.TokenTime.String()}
	}
}

// dataFolder makes a folder that is laid out as the program expects, of links to the lab's.
func dataFolder(spec Spec) (string, error) {
	data := spec.DataDir + ".data"
	err := errors.Join(os.RemoveAll(data), os.MkdirAll(data, 0o700), os.MkdirAll(spec.DataDir, 0o700),
		os.Symlink(spec.DataDir, filepath.Join(data, spec.WireRole().String())))
	if spec.OperatorDir != "" {
		err = errors.Join(err, os.Symlink(spec.OperatorDir, filepath.Join(data, "operator")))
	}
	return data, err
}

type binary struct {
	*Child
	model, url string
	started    Instant
	// waits holds the program's total waits by cause, as of the end of the last turn. It is nil before the first turn.
	waits map[string]Wait
}

// Join waits until the program says that it is healthy.
func (b *binary) Join(ctx context.Context) error {
	for {
		if _, err := b.call(ctx, http.MethodGet, "/healthz", nil); err == nil {
			return nil
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(200 * time.Millisecond):
		}
	}
}

func (*binary) Hurry(bool) {}

func (b *binary) Chat(ctx context.Context, turn workload.Turn) (Outcome, error) {
	outcome := Outcome{Waits: map[string]Wait{}}
	if b.waits == nil {
		outcome.Waits[startUp] = Wait{Time: time.Duration(Now() - b.started)}
	}
	reply, err := b.complete(ctx, turn)
	metrics, metricsErr := b.call(ctx, http.MethodGet, "/metrics", nil)
	before := b.waits
	b.waits = parseWaits(string(metrics))
	for cause, w := range b.waits {
		outcome.addWait(cause, before[cause], w)
	}
	outcome.ReplySHA256 = workload.Digest(reply)
	return outcome, cmp.Or(err, metricsErr)
}

// parseWaits reads a chatter's totals from its metrics.
func parseWaits(metrics string) map[string]Wait {
	waits := map[string]Wait{}
	for line := range strings.Lines(metrics) {
		var cause string
		var value float64
		is := func(name string) bool {
			_, err := fmt.Sscanf(line, name+`{cause=%q,role="chatter"} %g`, &cause, &value)
			return err == nil
		}
		switch {
		case is("kestrel_wait_seconds_total"):
			waits[cause] = Wait{Time: time.Duration(value * float64(time.Second)), Bytes: waits[cause].Bytes}
		case is("kestrel_wait_bytes_total"):
			waits[cause] = Wait{Time: waits[cause].Time, Bytes: int64(value)}
		}
	}
	return waits
}

func (b *binary) relayedBytes() (int64, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 5*relayedEvery)
	defer cancel()
	metrics, err := b.call(ctx, http.MethodGet, "/metrics", nil)
	if err != nil {
		return 0, err
	}
	const name = `kestrel_relayed_bytes_total{role="donor"}`
	for line := range strings.Lines(string(metrics)) {
		var total float64
		if _, err := fmt.Sscanf(line, name+" %g", &total); err == nil {
			return int64(total), nil
		}
	}
	return 0, errors.New("the program's metrics lack " + name)
}

// complete returns the text of the reply to a turn.
func (b *binary) complete(ctx context.Context, turn workload.Turn) (string, error) {
	if turn.Trace != nil {
		return "", errors.New("recorded routing cannot be sent through the API; use emulated links")
	}
	request, err := json.Marshal(map[string]any{
		"model": b.model, "messages": turn.Request.Messages, "max_tokens": turn.Request.MaxTokens,
	})
	if err != nil {
		return "", err
	}
	text, err := b.call(ctx, http.MethodPost, "/v1/chat/completions", request)
	if err != nil {
		return "", err
	}
	var reply struct {
		Choices [1]struct{ Message engine.Message }
	}
	err = json.Unmarshal(text, &reply)
	return reply.Choices[0].Message.Content, err
}

func (b *binary) call(ctx context.Context, method, path string, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, b.url+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s", response.Status, bytes.TrimSpace(text))
	}
	return text, err
}
