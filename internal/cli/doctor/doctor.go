// Package doctor tests the things that a volunteer depends on, such as the trackers and the disk, and says how to fix what
// is wrong.
package doctor

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/engine/llama"
	"github.com/kestrel-commons/kestrel/internal/httpd/control"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/wire"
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
	// Hosted holds the release of the tracker and of the seed, if they are running on the data folder. It is empty for one that
	// does not say.
	Hosted map[wire.Role]string
}

// Examine runs every check. It saves nothing but the news of a theft, and works beside a running node.
func Examine(ctx context.Context, cfg Config) []Finding {
	return slices.Concat(checkSwarm(ctx, cfg), checkRunning(cfg), checkHosted(cfg), []Finding{checkDisk(cfg), checkSynth(ctx), checkLlama(ctx, cfg.Llama)})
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

// checkHosted is like checkRunning, for the tracker and the seed.
func checkHosted(cfg Config) (findings []Finding) {
	for _, role := range slices.Sorted(maps.Keys(cfg.Hosted)) {
		if cfg.Hosted[role] != cfg.Build {
			finding := found("version", Warning, "the %v is still running a different version of Kestrel from this program, or does not answer", role)
			findings = append(findings, finding.advise(fmt.Sprintf("Restart the command that runs it, so that it runs version %s.", cfg.Build)))
		}
	}
	return findings
}

func found(subject string, verdict Verdict, format string, args ...any) Finding {
	return Finding{Subject: subject, Verdict: verdict, Found: fmt.Sprintf(format, args...)}
}

func (f Finding) advise(advice string) Finding {
	f.Advice = advice
	return f
}
