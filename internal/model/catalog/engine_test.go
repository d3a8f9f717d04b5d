package catalog

import (
	"strings"
	"testing"
)

func TestAnEnginesNameCannotCarryATerminalsEscapes(t *testing.T) {
	c := Catalog{Version: 1, Models: []Model{{Name: "m", Engine: "\x1b[2J"}}}
	if err := c.check(); err == nil || !strings.Contains(err.Error(), "control character") {
		t.Errorf("got %v", err)
	}
}
