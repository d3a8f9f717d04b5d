package scenario

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
)

// Conversation is recorded routing: for each token, for each layer, the experts picked.
type Conversation = [][][]int

// traceShape is the first line of a trace file.
type traceShape struct {
	Layers  int `json:"layers"`
	Experts int `json:"experts"`
	TopK    int `json:"top_k"`
}

// loadTraces pools the model's traces, and takes its shape from them.
func (m *Model) loadTraces(dir string) error {
	for _, path := range m.Routing.Traces {
		if !filepath.IsAbs(path) {
			path = filepath.Join(dir, path)
		}
		shape, conversations, err := readTrace(path)
		if err != nil {
			return fmt.Errorf("trace %s: %w", path, err)
		}
		if have := (traceShape{m.Layers, m.Experts, m.TopK}); have != (traceShape{}) && have != shape {
			return fmt.Errorf("trace %s has the shape %+v, and the model %+v", path, shape, have)
		}
		m.Layers = shape.Layers
		m.Experts = shape.Experts
		m.TopK = shape.TopK
		m.Routing.Conversations = append(m.Routing.Conversations, conversations...)
	}
	return nil
}

func readTrace(path string) (shape traceShape, conversations []Conversation, err error) {
	file, err := os.Open(path)
	if err != nil {
		return shape, nil, err
	}
	defer file.Close()
	text, err := gzip.NewReader(file)
	if err != nil {
		return shape, nil, err
	}
	lines := json.NewDecoder(text)
	if err := lines.Decode(&shape); err != nil {
		return shape, nil, err
	}
	bySeq := map[json.Number]int{}
	for line := 2; lines.More(); line++ {
		var token struct {
			Seq   json.Number `json:"seq"`
			Route [][]int     `json:"route"`
		}
		if err := lines.Decode(&token); err != nil {
			return shape, nil, fmt.Errorf("line %d: %w", line, err)
		}
		if !shape.fits(token.Route) {
			return shape, nil, fmt.Errorf("line %d: the route does not fit the shape %+v", line, shape)
		}
		i, ok := bySeq[token.Seq]
		if !ok {
			i = len(conversations)
			bySeq[token.Seq] = i
			conversations = append(conversations, nil)
		}
		conversations[i] = append(conversations[i], token.Route)
	}
	if len(conversations) == 0 {
		return shape, nil, errors.New("the trace has no tokens after its first line")
	}
	return shape, conversations, nil
}

func (s traceShape) fits(route [][]int) bool {
	return len(route) == s.Layers && !slices.ContainsFunc(route, func(picks []int) bool {
		return len(picks) == 0 || len(picks) != s.TopK || slices.Min(picks) < 0 || slices.Max(picks) >= s.Experts
	})
}
