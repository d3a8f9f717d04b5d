package donor

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/peer/audit"
)

// excusePause is how long a witness is left alone after it has said that it is asked too often.
const excusePause = time.Second / 2

// excuses decides whether to go on with a witness that says that it is too busy.
type excuses struct {
	// patience is how long the witness may go on excusing itself after its last answer, which was at heard.
	patience time.Duration
	heard    time.Time
	// inLine, if it is set, counts the times that the witness has kept a place in its line, which is then waited for however
	// long it is. Only a seed may be believed in that.
	inLine *atomic.Int64
}

func newExcuses(patience time.Duration) *excuses {
	return &excuses{patience: patience, heard: time.Now()}
}

// after takes the outcome of asking for the first few of some samples. It returns those that are still to be asked for, and nil in
// place of an excuse that it has waited out.
func (x *excuses) after(ctx context.Context, samples []audit.Sample, asked int, err error) ([]audit.Sample, error) {
	excused, isExcuse := errors.AsType[*audit.ExcusedError](err)
	if isExcuse {
		asked = slices.IndexFunc(samples, func(s audit.Sample) bool { return s.Ref == excused.Ref })
	}
	if asked > 0 {
		x.heard = time.Now()
	}
	if !isExcuse {
		return samples[asked:], err
	}
	pause := min(cmp.Or(excused.RetryAfter, excusePause), max(x.patience, excusePause))
	waits := time.Since(x.heard) < x.patience
	if x.inLine != nil && excused.RetryAfter > 0 {
		x.inLine.Add(1)
		x.heard = time.Now()
		pause = excused.RetryAfter
		waits = true
	}
	if waits && ctxtime.Sleep(ctx, pause) {
		err = nil
	}
	return samples[asked:], err
}
