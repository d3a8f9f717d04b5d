//go:build linux

package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"strconv"
	"strings"
)

// hungUp begins the error of a turn whose connection failed before a reply or an error message came.
const hungUp = "hung up: "

const receivedMetric = "kestrel_received_bytes_total"

// A client calls one node's HTTP endpoint.
type client struct {
	http *http.Client
	url  string
}

// completion is a whole reply, one event of a stream, or an error.
type completion struct {
	Choices []struct{ Message, Delta message }
	Error   struct{ Message string }
	Kestrel namedVersion
}

type message struct {
	Content   string
	ToolCalls []struct {
		Function struct{ Name, Arguments string }
	} `json:"tool_calls"`
}

func (m message) text() string {
	var text strings.Builder
	text.WriteString(m.Content)
	for _, call := range m.ToolCalls {
		text.WriteString(call.Function.Name + call.Function.Arguments)
	}
	return text.String()
}

// ask sends a turn's request, and fills in what comes back.
func (c client) ask(ctx context.Context, t *turn) {
	if err := c.complete(ctx, t); err != nil {
		t.Error = hungUp + err.Error()
	}
}

// askMetered is ask, and notes how much the chatter fetched meanwhile.
func (c client) askMetered(ctx context.Context, t *turn) {
	before, ok := c.metric(ctx, receivedMetric)
	c.ask(ctx, t)
	if after, _ := c.metric(ctx, receivedMetric); ok && after > before {
		t.FetchedBytes = after - before
	}
}

func (c client) complete(ctx context.Context, t *turn) error {
	fields := map[string]any{
		"model": t.Model, "max_tokens": t.Tokens, "stream": t.Stream,
		"messages": []map[string]string{{"role": "user", "content": t.Prompt}},
	}
	if t.Seed != 0 {
		// What is left out would be as the model recommends, which it is not for `kestrel run`.
		maps.Copy(fields, map[string]any{"temperature": t.Temperature, "seed": t.Seed, "top_k": 0, "top_p": 1, "min_p": 0})
	}
	maps.Copy(fields, t.shapeFields())
	request, err := json.Marshal(fields)
	if err != nil {
		return err
	}
	body, err := c.call(ctx, http.MethodPost, "/v1/chat/completions", request)
	if !bytes.HasPrefix(bytes.TrimLeft(body, " "), []byte("{")) { // A slow answer follows spaces, which keep the connection open.
		return errors.Join(t.takeStream(body), err)
	}
	return errors.Join(t.take(body), err)
}

func (t *turn) takeStream(events []byte) error {
	for line := range bytes.Lines(events) {
		data, ok := bytes.CutPrefix(line, []byte("data: "))
		if !ok {
			continue
		}
		if bytes.HasPrefix(data, []byte("[DONE]")) {
			return nil
		}
		if err := t.take(data); err != nil || t.Error != "" {
			return err
		}
	}
	return io.ErrUnexpectedEOF
}

func (t *turn) take(object []byte) error {
	var c completion
	if err := json.Unmarshal(object, &c); err != nil {
		return err
	}
	for _, choice := range c.Choices {
		t.Reply += choice.Message.text() + choice.Delta.text()
	}
	t.Named = cmp.Or(c.Kestrel, t.Named)
	t.Error = c.Error.Message
	return nil
}

// metric returns the first sample of that name, which may end with its labels.
func (c client) metric(ctx context.Context, name string) (value int64, ok bool) {
	body, _ := c.call(ctx, http.MethodGet, "/metrics", nil)
	for lines := bufio.NewScanner(bytes.NewReader(body)); lines.Scan(); {
		if line := lines.Text(); strings.HasPrefix(line, name+"{") || strings.HasPrefix(line, name+" ") {
			f, err := strconv.ParseFloat(line[strings.LastIndexByte(line, ' ')+1:], 64)
			return int64(f), err == nil
		}
	}
	return 0, false
}

func (c client) answers(ctx context.Context) bool {
	_, err := c.call(ctx, http.MethodGet, "/healthz", nil)
	return err == nil
}

// call returns as much of the answer as came, whatever its status.
func (c client) call(ctx context.Context, method, path string, body []byte) ([]byte, error) {
	req, err := http.NewRequestWithContext(ctx, method, c.url+path, bytes.NewReader(body))
	if err != nil {
		return nil, fmt.Errorf("the node's address: %w", err)
	}
	req.Close = true // A reused connection could fail because the node was killed before this turn.
	req.Header.Set("Content-Type", "application/json")
	resp, err := c.http.Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	return io.ReadAll(resp.Body)
}
