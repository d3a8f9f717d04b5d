// Package doctor tests the things that a volunteer depends on, such as the trackers and the disk, and says how to fix what
// is wrong.
package doctor

import (
	"context"
	"fmt"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/engine/llama"
	"github.com/kestrel-commons/kestrel/internal/httpd/control"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
)

// Verdict says whether a check passed.
type Verdict string

// A check ends in OK, in Warning if chats work but could work better, or in Failed if chats will not work.
const (
	OK      Verdict = "ok"
	Warning Verdict = "warn"
	Failed  Verdict = "FAIL"
)

// Finding is the outcome of one check.
type Finding struct {
	Subject string  `json:"subject"`
	Verdict Verdict `json:"verdict"`
	Found   string  `json:"found"`
	Advice  string  `json:"advice,omitzero"`
}

// Config describes the installation that Examine checks.
type Config struct {
	Invite func() (catalog.Invite, error)
	// Stopped says why this machine may send no packets, or is empty if it may.
	Stopped       string
	Listen        string
	DataDir       string
	HeadroomBytes int64
	Llama         llama.Config
	// Build names this program's release.
	Build string
	// Running describes the kestrel that is running on the data folder, if one is.
	Running *control.Status
}

// Examine runs every check. It saves nothing but the news of a theft, and works beside a running node.
func Examine(ctx context.Context, cfg Config) []Finding {
	return slices.Concat(checkSwarm(ctx, cfg), checkRunning(cfg), []Finding{checkDisk(cfg), checkSynth(ctx), checkLlama(ctx, cfg.Llama)})
}

// checkRunning checks the kestrel that is running on the data folder. It may be an older version than this program, since an
// upgrade does not restart it.
func checkRunning(cfg Config) []Finding {
	if cfg.Running == nil {
		return nil
	}
	var finding Finding
	outdated := cfg.Running.Build != cfg.Build
	switch {
	case cfg.Running.ShutOut != "":
		finding = found("donor", Failed, "the swarm refuses the donor that is running here: %s", cfg.Running.ShutOut)
	case outdated:
		finding = found("version", Warning, "`kestrel %s` is still running a different version of Kestrel from this program", cfg.Running.Command)
	default:
		return nil
	}
	if outdated {
		finding.Advice = fmt.Sprintf("Restart that command, so that it runs version %s.", cfg.Build)
	}
	return []Finding{finding}
}

func found(subject string, verdict Verdict, format string, args ...any) Finding {
	return Finding{Subject: subject, Verdict: verdict, Found: fmt.Sprintf(format, args...)}
}

func (f Finding) advise(advice string) Finding {
	f.Advice = advice
	return f
}
