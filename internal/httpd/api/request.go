package api

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/engine"
)

const (
	maxRequestBytes = 4 << 20
	maxStops        = 16
	maxStopBytes    = 256
)

// chatRequest is the body of a request for a completion. refuseIgnored
// deals with the fields that are not here.
type chatRequest struct {
	Model    string `json:"model"`
	Messages []struct {
		Role    string  `json:"role"`
		Content content `json:"content"`
	} `json:"messages"`

	MaxTokens           int                      `json:"max_tokens"`
	MaxCompletionTokens int                      `json:"max_completion_tokens"`
	Temperature         engine.Optional[float64] `json:"temperature"`
	TopP                engine.Optional[float64] `json:"top_p"`
	Seed                *int64                   `json:"seed"`
	Stop                stops                    `json:"stop"`
	N                   int                      `json:"n"`

	Stream        bool `json:"stream"`
	StreamOptions struct {
		IncludeUsage bool `json:"include_usage"`
	} `json:"stream_options"`
}

func parseChat(body []byte) (*chatRequest, engine.Request, error) {
	c := new(chatRequest)
	if err := json.Unmarshal(body, c); err != nil {
		return nil, engine.Request{}, fmt.Errorf("the body is not a chat request in JSON: %w", err)
	}
	if err := cmp.Or(c.check(), refuseIgnored(body)); err != nil {
		return nil, engine.Request{}, err
	}
	req := engine.Request{
		MaxTokens: cmp.Or(c.MaxCompletionTokens, c.MaxTokens),
		Sampling:  engine.Sampling{Recommended: true, Temperature: c.Temperature, TopP: c.TopP},
		Stop:      c.Stop,
	}
	if c.TopP.Given && c.TopP.Value == 0 { // which leaves only the likeliest token
		req.Sampling.Temperature = engine.Given(0.0)
	}
	if c.Seed != nil {
		req.Sampling.Seed = *c.Seed
	} else {
		req.Sampling.Seed = rand.Int64() // so that asking again gives another reply
	}
	for i, m := range c.Messages {
		switch m.Role {
		case "system", "user", "assistant":
		case "developer":
			m.Role = "system"
		default:
			return nil, req, fmt.Errorf("messages[%d] has the role %.20q; use system, user or assistant", i, m.Role)
		}
		req.Messages = append(req.Messages, engine.Message{Role: m.Role, Content: string(m.Content)})
	}
	return c, req, nil
}

func (c *chatRequest) check() error {
	switch {
	case c.Model == "":
		return errors.New("model is required; GET /v1/models lists them")
	case len(c.Messages) == 0:
		return errors.New("messages must not be empty")
	case c.MaxTokens < 0 || c.MaxCompletionTokens < 0:
		return errors.New("a limit on tokens must not be negative")
	case c.Temperature.Value < 0 || c.Temperature.Value > 2:
		return errors.New("temperature must be from 0 to 2")
	case c.TopP.Value < 0 || c.TopP.Value > 1:
		return errors.New("top_p must be from 0 to 1")
	case c.N < 0 || c.N > 1:
		return errors.New("n must be 1")
	case len(c.Stop) > maxStops || slices.ContainsFunc(c.Stop, func(s string) bool { return len(s) > maxStopBytes }):
		return fmt.Errorf("stop takes up to %d strings of up to %d bytes", maxStops, maxStopBytes)
	}
	return nil
}

// content is a string, or a list of parts that are all text.
type content string

func (c *content) UnmarshalJSON(raw []byte) error {
	if raw[0] != '[' {
		return json.Unmarshal(raw, (*string)(c))
	}
	var parts []struct{ Type, Text string }
	if err := json.Unmarshal(raw, &parts); err != nil {
		return err
	}
	texts := make([]string, len(parts))
	for i, part := range parts {
		if part.Type != "text" {
			return fmt.Errorf("only text is supported, not %.20q", part.Type)
		}
		texts[i] = part.Text
	}
	*c = content(strings.Join(texts, "\n"))
	return nil
}

// stops is a list of strings, or just one.
type stops []string

func (s *stops) UnmarshalJSON(raw []byte) error {
	if raw[0] != '"' {
		return json.Unmarshal(raw, (*[]string)(s))
	}
	*s = stops{""}
	return json.Unmarshal(raw, &(*s)[0])
}
