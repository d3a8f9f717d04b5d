package test

import (
	"os"
	"path/filepath"
	"testing"
)

func TestTheOperatorsDoctorFindsThatAnOriginHasGone(t *testing.T) {
	t.Parallel()
	s := newWebSwarm(t)
	wantWords(t, s.operator.run("doctor"), "web server of "+model+" still has its files")
	s.spoil(100)
	wantWords(t, s.operator.run("doctor"), "web server of "+model+" does not give it", "other weights")
	check(t, os.Remove(filepath.Join(s.web.root, "tiny.gguf")))
	wantWords(t, s.operator.run("doctor"), "web server of "+model+" does not give it", "404")
}
