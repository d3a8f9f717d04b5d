package autostart

import (
	"slices"
	"strings"
	"testing"
)

func TestSystemdExpandsNothingInAnArgument(t *testing.T) {
	if got := escapeForSystemd([]string{`/My%20Disk/$HOME/a\t`}); !slices.Equal(got, []string{`/My%%20Disk/$$HOME/a\\t`}) {
		t.Errorf("got %q", got)
	}
}

func TestRootsServiceCanWriteOnlyInItsFolder(t *testing.T) {
	unit := Service{Writable: []string{"/data/50% off"}}.unit(true)
	for _, line := range []string{"ProtectSystem=strict", "ProtectHome=read-only", `ReadWritePaths="/data/50%% off"`, "CapabilityBoundingSet=CAP_DAC_OVERRIDE"} {
		if !strings.Contains(unit, "\n"+line+"\n") {
			t.Errorf("the unit lacks %s:\n%s", line, unit)
		}
	}
}
