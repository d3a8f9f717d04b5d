package knownbug

import (
	"errors"
	"testing"
)

type recorder struct {
	testing.TB
	failed bool
}

func (r *recorder) Fatalf(string, ...any) { r.failed = true }

func TestOnlyTheNamedFailureIsExpected(t *testing.T) {
	for _, c := range []struct {
		err     error
		symptom string
		fails   bool
	}{
		{errors.New("3 slices were lost"), `\d+ slices were lost`, false},
		{errors.New("address already in use"), `\d+ slices were lost`, true},
		{errors.New("address already in use"), "", true},
		{nil, `\d+ slices were lost`, true},
	} {
		r := &recorder{TB: t}
		Shows(r, "a-bug", c.err, c.symptom)
		if r.failed != c.fails {
			t.Errorf("with the error %v and the symptom %q, failed = %v", c.err, c.symptom, r.failed)
		}
	}
}
