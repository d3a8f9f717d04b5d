package limits

import (
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const day = 24 * time.Hour

// sender is a fake node, which records whether it is paused and how many bytes it has sent.
type sender struct {
	paused atomic.Bool
	sent   atomic.Int64
}

func (*sender) SetLimits(node.Limits)     {}
func (s *sender) SetPaused(reason string) { s.paused.Store(reason != "") }
func (s *sender) Traffic() (int64, int64) { return s.sent.Load(), 0 }

// runFor runs a fake node that sends one byte a second unless it is paused, and returns how many bytes it sent.
func runFor(t *testing.T, d time.Duration, ledgerPath string, l Limits) int64 {
	e := Open(ledgerPath, l, slog.New(slog.DiscardHandler))
	defer e.Close()
	var s sender
	e.Add(&s, wire.Donor)
	for range d / time.Second {
		time.Sleep(time.Second / 2)
		if !s.paused.Load() {
			s.sent.Add(1)
		}
		time.Sleep(time.Second / 2)
	}
	return s.sent.Load()
}

// A machine without a battery for its clock starts in the past, until the network tells it the time.
func TestAClockThatIsSetBackRenewsNothing(t *testing.T) {
	now := time.Date(2027, time.March, 15, 12, 0, 0, 0, time.UTC)
	book := new(ledger)
	book.add(now, 70, 0)
	for _, at := range []time.Time{now, now.AddDate(-57, 0, 0), now, now.AddDate(-57, 0, 0), now.AddDate(-57, 0, 2), now} {
		book.add(at, 0, 0)
		if book.Bytes != 70 {
			t.Errorf("on %v the total is %d, want 70", at, book.Bytes)
		}
	}
}

func TestAClockThatWasOnceAheadDoesNotStopRenewal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(2 * day)
		ahead := ledger{Month: "2036-02", Bytes: 100}
		path := filepath.Join(t.TempDir(), "traffic.json")
		if err := ahead.save(path); err != nil {
			t.Fatal(err)
		}
		if got := runFor(t, 2*day, path, Limits{MonthlyCap: 100}); got != 0 {
			t.Errorf("moved %d bytes in a month that was used up", got)
		}
		time.Sleep(31 * day)
		if got := runFor(t, time.Hour, path, Limits{MonthlyCap: 100}); got != 100 {
			t.Errorf("moved %d bytes in the next month, want 100", got)
		}
	})
}

func TestCapHoldsAcrossRestartsAndRenewsMonthly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// Two days into the month, every time zone agrees on which month it is.
		time.Sleep(2 * day)
		path := filepath.Join(t.TempDir(), "traffic.json")
		for _, step := range []struct {
			name string
			d    time.Duration
			want int64
		}{
			{"within the cap", 30 * time.Second, 30},
			{"the rest of it, after a restart", time.Hour, 70},
			{"nothing more this month", time.Hour, 0},
		} {
			if got := runFor(t, step.d, path, Limits{MonthlyCap: 100}); got != step.want {
				t.Errorf("%s: moved %d bytes, want %d", step.name, got, step.want)
			}
		}
		year, month, _ := time.Now().Date()
		time.Sleep(time.Until(time.Date(year, month+1, 1, 0, 0, 0, 0, time.Local)) - time.Hour)
		if got := runFor(t, 2*time.Hour, path, Limits{MonthlyCap: 100}); got != 100 {
			t.Errorf("running into the next month, it moved %d bytes, want 100", got)
		}
		if status, err := ReadStatus(path, Limits{}); err != nil || status.SentBytes != 200 || status.MonthBytes != 100 {
			t.Errorf("the counts are %+v, %v", status, err)
		}
	})
}

func TestQuietHoursFollowTheClock(t *testing.T) {
	for text, quiet := range map[string]time.Duration{"22:30-7": 8*time.Hour + 30*time.Minute, "9-12, 23-24": 4 * time.Hour, "": 0} {
		var l Limits
		if err := l.QuietHours.Set(text); err != nil {
			t.Fatal(err)
		}
		var paused time.Duration
		for at := time.Duration(0); at < day; at += time.Minute {
			if l.pauseReason(time.Time{}.Add(at), 0) != "" {
				paused += time.Minute
			}
		}
		if paused != quiet {
			t.Errorf("with quiet hours of %q it rests for %v a day", text, paused)
		}
	}
	synctest.Test(t, func(t *testing.T) {
		var l Limits
		l.QuietHours.Set(time.Now().Add(time.Minute).Format("15:04") + "-" + time.Now().Add(3*time.Minute).Format("15:04"))
		if got := runFor(t, 5*time.Minute, filepath.Join(t.TempDir(), "traffic.json"), l); got != 180 {
			t.Errorf("it worked for %d s of five minutes, two of them quiet", got)
		}
	})
	for _, text := range []string{"9", "9-9", "9-25", "night"} {
		if new(Hours).Set(text) == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}

func TestAMachinesProcessesShareTheMonthlyCap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		seeds := filepath.Join(t.TempDir(), "seed.json")
		l := Limits{MonthlyCap: 10}
		runFor(t, time.Minute, seeds, l)
		e := Open(filepath.Join(t.TempDir(), "donor.json"), l, slog.New(slog.DiscardHandler), seeds)
		defer e.Close()
		var donor sender
		if e.Add(&donor, wire.Donor); !donor.paused.Load() {
			t.Error("the donor has a cap of its own")
		}
	})
}

func TestACapStopsTrafficWhileItsCountCannotBeSaved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := filepath.Join(t.TempDir(), "missing")
		path := filepath.Join(dir, "traffic.json")
		if got := runFor(t, 3*time.Minute, path, Limits{}); got != 180 {
			t.Errorf("moved %d bytes with no cap, want 180", got)
		}
		capped := Limits{MonthlyCap: 500}
		if got := runFor(t, 3*time.Minute, path, capped); got != 0 {
			t.Errorf("moved %d bytes that could not be counted", got)
		}
		time.AfterFunc(time.Minute+time.Second/4, func() { _ = os.Mkdir(dir, 0o700) })
		time.AfterFunc(2*time.Minute+time.Second/4, func() { _ = os.RemoveAll(dir) })
		if got := runFor(t, 5*time.Minute, path, capped); got < 55 || got > 70 {
			t.Errorf("moved %d bytes, although the count could be saved for 60 seconds", got)
		}
	})
}

func TestAGarbledCountStopsNoOfflineCommandAndIsKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "traffic.json")
		if err := os.WriteFile(path, []byte("garbled"), 0o600); err != nil {
			t.Fatal(err)
		}
		runFor(t, 2*time.Minute, path, Limits{MonthlyCap: 100, Offline: true})
		if _, err := ReadStatus(path, Limits{}); err == nil {
			t.Error("the count has begun again from zero")
		}
	})
}

func TestAGarbledCountStopsTrafficButNoCommand(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "traffic.json")
		if err := os.WriteFile(path, nil, 0o600); err != nil {
			t.Fatal(err)
		}
		for range 2 {
			if sent := runFor(t, 2*time.Minute, path, Limits{MonthlyCap: 100}); sent > 0 {
				t.Errorf("%d bytes were sent", sent)
			}
		}
	})
}

func TestAnyGarbledCountStopsTrafficUnderACap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		own, garbled := filepath.Join(dir, "own.json"), filepath.Join(dir, "other.json")
		if err := os.WriteFile(garbled, []byte("{"), 0o600); err != nil {
			t.Fatal(err)
		}
		for _, l := range []Limits{{}, {MonthlyCap: 100}} {
			asOwn, _ := ReadStatus(garbled, l)
			asOther, _ := ReadStatus(own, l, garbled)
			if capped := l.MonthlyCap > 0; (asOwn.Paused != "") != capped || (asOther.Paused != "") != capped {
				t.Errorf("with a cap of %v a command is told %q and %q", l.MonthlyCap, asOwn.Paused, asOther.Paused)
			}
		}
		e := Open(own, Limits{MonthlyCap: 100}, slog.New(slog.DiscardHandler), garbled)
		defer e.Close()
		var s sender
		e.Add(&s, wire.Donor)
		if !s.paused.Load() {
			t.Error("a node goes on beside another process's garbled count")
		}
		os.Remove(garbled)
		time.Sleep(2 * checkEvery)
		if s.paused.Load() {
			t.Error("the node is still paused after the file has gone")
		}
	})
}

func TestACapHoldsWhileItsCountIsBeingSaved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := Open(filepath.Join(t.TempDir(), "traffic.json"), Limits{MonthlyCap: 100}, slog.New(slog.DiscardHandler))
		defer e.Close()
		e.mu.Lock()
		e.store = func(*ledger, string) error { time.Sleep(time.Hour); return nil }
		e.mu.Unlock()
		var s sender
		e.Add(&s, wire.Donor)
		for time.Sleep(checkEvery / 2); !s.paused.Load(); time.Sleep(checkEvery) {
			s.sent.Add(1)
		}
		if sent := s.sent.Load(); sent != 100 {
			t.Errorf("%d bytes were sent", sent)
		}
	})
}
