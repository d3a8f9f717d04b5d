package api

import (
	"context"
	"errors"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine"
)

// KeepAlive is how long a model stays in memory after its last chat, written as Ollama takes it: a number of seconds, or a
// time such as 10m. A negative one means no limit. It can be a field of a request, or the value of a flag.
type KeepAlive engine.Optional[time.Duration]

// Set parses text, and makes it the value.
func (k *KeepAlive) Set(text string) error {
	// The word is easier than -1 to give to a command, which takes that for a flag.
	text = strings.NewReplacer(" ", "", "forever", "-1").Replace(strings.ToLower(strings.TrimSpace(text)))
	limit, err := time.ParseDuration(text)
	if seconds, notNumber := strconv.ParseFloat(text, 64); notNumber == nil && !math.IsNaN(seconds) {
		const century = 100 * 365 * 24 * time.Hour
		limit = time.Duration(min(max(seconds, -1), century.Seconds()) * float64(time.Second))
	} else if err != nil {
		return errors.New("it must be a time such as 10m, a number of seconds, or forever")
	}
	*k = KeepAlive(engine.Given(limit))
	return nil
}

func (k *KeepAlive) String() string { return k.Value.String() }

// Type names the kind of value in a flag's help.
func (k *KeepAlive) Type() string { return "duration" }

// UnmarshalJSON takes a number or a string. Null and an empty string leave the value as it is.
func (k *KeepAlive) UnmarshalJSON(raw []byte) error {
	text := strings.Trim(string(raw), `"`)
	if text == "" || text == "null" {
		return nil
	}
	if err := k.Set(text); err != nil {
		return engine.Refuse("the field keep_alive is %.20s, but %v", raw, err)
	}
	return nil
}

// Optional returns the time as an engine.Request has it.
func (k KeepAlive) Optional() engine.Optional[time.Duration] {
	return engine.Optional[time.Duration](k)
}

// Apply gives the time to a model, if a request that asks for no reply has named one.
func (k KeepAlive) Apply(ctx context.Context, backend Backend, model string) error {
	if !k.Given {
		return nil
	}
	chatter, err := backend.Chatter()
	if err == nil {
		_, err = chatter.KeepAlive(ctx, model, k.Value)
	}
	return err
}
