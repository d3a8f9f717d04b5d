//go:build linux

package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
)

type message struct {
	Role    string `json:"role"`
	Content string `json:"content"`
}

// A request names every setting of sampling, since the two servers' defaults differ.
type request struct {
	Model         string          `json:"model"`
	Messages      []message       `json:"messages"`
	MaxTokens     int             `json:"max_tokens"`
	Seed          uint64          `json:"seed"`
	Temperature   float64         `json:"temperature"`
	TopK          int             `json:"top_k"`
	TopP          float64         `json:"top_p"`
	MinP          float64         `json:"min_p"`
	LogitBias     map[int]float64 `json:"logit_bias,omitempty"`
	Stream        bool            `json:"stream"`
	StreamOptions map[string]bool `json:"stream_options"`
}

type usage struct {
	PromptTokens int `json:"prompt_tokens"`
	ReplyTokens  int `json:"completion_tokens"`
	Details      struct {
		CachedTokens int `json:"cached_tokens"`
	} `json:"prompt_tokens_details"`
}

type result struct {
	usage
	text string
}

// chat streams a reply, and calls onPiece at each piece of it. A reply that is shorter than was asked for is an error.
func (s *server) chat(ctx context.Context, req request, onPiece func()) (r result, _ error) {
	req.Model = modelName
	req.TopP = 1
	req.Stream = true
	req.StreamOptions = map[string]bool{"include_usage": true}
	body, err := s.post(ctx, "/v1/chat/completions", req)
	if err != nil {
		return r, err
	}
	defer body.Close()
	lines := bufio.NewScanner(body)
	for lines.Scan() {
		data, isEvent := bytes.CutPrefix(lines.Bytes(), []byte("data: "))
		if !isEvent || string(data) == "[DONE]" {
			continue
		}
		event := struct {
			Choices []struct{ Delta message }
			Usage   *usage
			Error   any
		}{Usage: &r.usage}
		if err := json.Unmarshal(data, &event); err != nil || event.Error != nil {
			return r, fmt.Errorf("the server sent %s", data)
		}
		if len(event.Choices) > 0 && event.Choices[0].Delta.Content != "" {
			r.text += event.Choices[0].Delta.Content
			onPiece()
		}
	}
	if r.ReplyTokens != req.MaxTokens {
		return r, errors.Join(fmt.Errorf("the reply has %d tokens, and not %d", r.ReplyTokens, req.MaxTokens), lines.Err())
	}
	return r, nil
}

func (s *server) post(ctx context.Context, path string, value any) (io.ReadCloser, error) {
	body, err := json.Marshal(value)
	if err != nil {
		return nil, err
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+s.address(2)+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	req.Header.Set("Content-Type", "application/json")
	req.Close = true
	answer, err := http.DefaultClient.Do(req)
	if err != nil {
		return nil, err
	}
	if answer.StatusCode != http.StatusOK {
		defer answer.Body.Close()
		complaint, _ := io.ReadAll(answer.Body)
		return nil, fmt.Errorf("%s: %s: %s", path, answer.Status, complaint)
	}
	return answer.Body, nil
}
