package limits

import (
	"fmt"
	"strings"
	"time"
)

// Hours are ranges of local time that repeat every day, written like 22:00-07:00 or 9-12,14-17. Hours can be the value
// of a command-line flag.
type Hours []span

// A span is one range of time, in minutes since midnight. If to is less than from, the span runs past midnight.
type span struct{ from, to int }

const minutesPerDay = 24 * 60

func (h Hours) String() string {
	spans := make([]string, len(h))
	for i, s := range h {
		spans[i] = fmt.Sprintf("%02d:%02d-%02d:%02d", s.from/60, s.from%60, s.to/60, s.to%60)
	}
	return strings.Join(spans, ",")
}

// Type returns the word that a command's help shows for this kind of value.
func (*Hours) Type() string { return "hours" }

// Set parses text into h. An empty text means no hours at all.
func (h *Hours) Set(text string) error {
	var spans Hours
	for part := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ',' }) {
		fromText, toText, _ := strings.Cut(part, "-")
		from, fromOK := parseMinute(fromText)
		to, toOK := parseMinute(toText)
		isRange := fromOK && toOK && from != to
		if !isRange {
			return fmt.Errorf("%q is not a range of hours; write one such as 22:00-07:00 or 9-17", part)
		}
		spans = append(spans, span{from, to})
	}
	*h = spans
	return nil
}

func parseMinute(text string) (minute int, ok bool) {
	text = strings.TrimSpace(text)
	if text == "24" || text == "24:00" {
		return minutesPerDay, true
	}
	for _, layout := range []string{"15:04", "15"} {
		if t, err := time.Parse(layout, text); err == nil {
			return minuteOf(t), true
		}
	}
	return 0, false
}

func minuteOf(t time.Time) int { return t.Hour()*60 + t.Minute() }

func (s span) contains(minute int) bool {
	if s.to < s.from {
		return s.from <= minute || minute < s.to
	}
	return s.from <= minute && minute < s.to
}

// Cover reports whether every minute of some other hours is within these.
func (h Hours) Cover(other Hours) bool {
	for minute := range minutesPerDay {
		if t := (time.Time{}).Add(time.Duration(minute) * time.Minute); other.Contain(t) && !h.Contain(t) {
			return false
		}
	}
	return true
}

// Contain reports whether t is within the hours.
func (h Hours) Contain(t time.Time) bool {
	now := minuteOf(t)
	for _, s := range h {
		if s.contains(now) {
			return true
		}
	}
	return false
}
