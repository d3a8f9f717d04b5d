package httprange

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/durable"
)

const (
	// minWait and maxBackoff bound the backoff from a busy server that gives no Retry-After. It gets minWait at first,
	// and twice as long each time. A longer wait could outlast a chat's patience after the server is back.
	minWait    = time.Second / 2
	maxBackoff = 8 * time.Second
	// A server that both refuses and answers after the same backoff is not helped by a longer one. So the backoff is also at most
	// the time since the last such answer, divided by relentedDivisor.
	relentedDivisor = 8
	// briefWait is the longest time without an answer for which a busy server is taken only to limit its rate.
	briefWait = 4 * time.Second
	// maxLimitWait is the longest Retry-After for which the same holds. Two such waits take half of a chat's patience.
	maxLimitWait = 15 * time.Second
	// maintenanceMemory is how long a redirect's target is taken for a page about maintenance. It is as long as a chat waits.
	maintenanceMemory = time.Minute
	// maxWait is the longest Retry-After that a request waits out.
	maxWait = 10 * time.Minute
	// maxRetryAfter is the longest Retry-After that is obeyed, so that one wrong header cannot shut a server out for good.
	maxRetryAfter = 24 * time.Hour
)

// backOff stops requests for as long as the server asked, or else for an exponential backoff, and returns the wait.
func (f *File) backOff(asked time.Duration) time.Duration {
	isNews := f.wait() <= 0
	f.holdBack(asked)
	if asked > 0 {
		f.client.saveWaits()
	}
	if isNews {
		f.client.announceWait(asked)
	}
	return f.wait()
}

func (f *File) holdBack(asked time.Duration) {
	if f.usual != nil {
		f.usual.backOff(asked)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	now := time.Now()
	// The backoff doubles only once for requests that were refused together.
	if now.After(f.busyUntil) {
		f.busyWait = min(max(2*f.busyWait, minWait), maxBackoff)
		f.longestVainBackoff = max(f.longestVainBackoff, f.lastBackoff)
	}
	f.lastBackoff = min(f.busyWait, max(now.Sub(f.relentedAt)/relentedDivisor, minWait))
	if until := now.Add(min(cmp.Or(asked, f.lastBackoff), maxRetryAfter)); until.After(f.busyUntil) {
		f.busyUntil = until
		f.askedWait = asked
	}
}

func (c *Client) announceWait(wait time.Duration) {
	if c.cfg.Waiting != nil && wait > briefWait && wait <= maxWait {
		c.cfg.Waiting(wait)
	}
}

// retryAfter returns how long a busy server has asked to be left alone, or zero if it has not said.
func retryAfter(h http.Header) time.Duration {
	if seconds, err := strconv.ParseUint(h.Get("Retry-After"), 10, 31); err == nil {
		return time.Duration(seconds) * time.Second
	}
	if at, err := http.ParseTime(h.Get("Retry-After")); err == nil {
		// The date is by the server's clock, which need not agree with this machine's.
		if now, err := http.ParseTime(h.Get("Date")); err == nil {
			return max(at.Sub(now), 0)
		}
		return max(time.Until(at), 0)
	}
	return quotaReset(h)
}

// quotaReset returns when the last of the quotas that are used up is renewed, according to the RateLimit header of
// draft-ietf-httpapi-ratelimit-headers-09. Hugging Face sends that, as in `"resolvers";r=0;t=55`.
func quotaReset(h http.Header) (wait time.Duration) {
	for quota := range strings.SplitSeq(strings.Join(h.Values("RateLimit"), ","), ",") {
		parameters := make(map[string]string)
		for parameter := range strings.SplitSeq(quota, ";") {
			name, value, _ := strings.Cut(strings.TrimSpace(parameter), "=")
			parameters[name] = value
		}
		if seconds, err := strconv.ParseUint(parameters["t"], 10, 31); err == nil && parameters["r"] == "0" {
			wait = max(wait, time.Duration(seconds+1)*time.Second) // The seconds may have been rounded down.
		}
	}
	return wait
}

// wait returns how much longer requests for the file must be held back.
func (f *File) wait() time.Duration {
	if f.usual != nil {
		return f.usual.wait()
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	return time.Until(f.busyUntil)
}

// StatedWait returns how much longer the server has asked to be left alone, if that is worth waiting out. Otherwise it returns zero.
// A wait that has just ended still counts as minWait, since the server may ask for one short wait after another.
func (f *File) StatedWait() time.Duration {
	wait := f.wait()
	f.mu.Lock()
	defer f.mu.Unlock()
	isStated := wait > maxBackoff || (f.askedWait > 0 && wait > -briefWait)
	if isStated && wait <= maxWait {
		return max(wait, minWait)
	}
	return 0
}

// BusyBriefly reports whether the server has lately answered, and may soon be asked again. A request that it has refused
// is then worth repeating as it is.
func (f *File) BusyBriefly() bool {
	return f.Rationed() || f.slots.sinceAnswer() < briefWait-max(f.wait(), 0)
}

// Rationed reports whether the server is answering as often as its short Retry-After says, and no more often. If it gives
// none, the backoff takes its place.
func (f *File) Rationed() bool {
	f.mu.Lock()
	asked := cmp.Or(f.askedWait, f.busyWait)
	waitIsRecent := time.Since(f.busyUntil) < briefWait
	f.mu.Unlock()
	// A refusal may come just before the answer to a request that was sent with it, so the last answer may be one wait old.
	return waitIsRecent && asked > 0 && asked <= maxLimitWait && f.slots.sinceAnswer() < briefWait+asked
}

// awaitBackoff returns when requests may be sent again, or fails at once if that would take very long.
func (f *File) awaitBackoff(ctx context.Context) error {
	for wait := f.wait(); wait > 0; wait = f.wait() {
		if wait > maxWait {
			return fmt.Errorf("%w, and has asked for no requests for another %v", ErrBusy, wait.Round(time.Minute))
		}
		if !ctxtime.Sleep(ctx, wait) {
			return fmt.Errorf("%w, and has asked for no requests for another %v (%w)", ErrBusy, f.wait().Round(time.Second), context.Cause(ctx))
		}
	}
	return nil
}

// loadWaits takes up the waits that earlier processes were asked for. A file that cannot be read costs one request.
func (c *Client) loadWaits() {
	for _, path := range c.cfg.WaitFiles {
		var waits map[string]time.Time
		raw, _ := os.ReadFile(path)
		_ = json.Unmarshal(raw, &waits)
		for address, until := range waits {
			plausible := time.Until(until) <= maxRetryAfter // The clock may have been wrong then.
			if f, err := c.File(address); err == nil && plausible && until.After(f.busyUntil) {
				f.busyUntil = until
			}
		}
	}
}

func (c *Client) saveWaits() {
	if len(c.cfg.WaitFiles) == 0 {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	waits := make(map[string]time.Time)
	for address, f := range c.files {
		if wait := f.wait(); wait > 0 {
			waits[address] = time.Now().Add(wait)
		}
	}
	// If the waits cannot be saved, the next process asks once, and is told again.
	raw, _ := json.Marshal(waits)
	_ = durable.WriteFile(c.cfg.WaitFiles[0], raw, 0o600)
}
