// Package doctor tries out what a volunteer depends on, and says what to do about whatever is wrong.
package doctor

import (
	"context"
	"fmt"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/engine/llama"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
)

// Verdict is how much a finding matters.
type Verdict string

// The verdicts.
const (
	OK      Verdict = "ok"
	Warning Verdict = "warn" // chats work, but could work better
	Failed  Verdict = "FAIL"
)

// Finding is the outcome of one check.
type Finding struct {
	Subject string  `json:"subject"`
	Verdict Verdict `json:"verdict"`
	Found   string  `json:"found"`
	Advice  string  `json:"advice,omitzero"`
}

// Config is the set-up to examine.
type Config struct {
	Invite        func() (catalog.Invite, error)
	Offline       bool // Offline leaves out the checks that send packets.
	Listen        string
	DataDir       string
	HeadroomBytes int64
	Llama         llama.Config
}

// Examine runs every check. It changes nothing, and works beside a running node.
func Examine(ctx context.Context, cfg Config) []Finding {
	return slices.Concat(checkSwarm(ctx, cfg), []Finding{checkDisk(cfg), checkSynth(ctx), checkLlama(ctx, cfg.Llama)})
}

func found(subject string, verdict Verdict, format string, args ...any) Finding {
	return Finding{Subject: subject, Verdict: verdict, Found: fmt.Sprintf(format, args...)}
}

func (f Finding) advise(advice string) Finding {
	f.Advice = advice
	return f
}
