package autostart

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/knownbug"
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

func TestRootsServiceCannotOpenADisksDevice(t *testing.T) {
	if unit := (Service{}).unit(true); !strings.Contains(unit, "\nDeviceAllow=char-* rw\n") || strings.Contains(unit, "block-") {
		t.Errorf("the unit allows block devices:\n%s", unit)
	}
}

func TestRootsServiceCannotReadOtherUsersFiles(t *testing.T) {
	var err error
	if unit := (Service{}).unit(true); strings.Contains(unit, "CAP_DAC_OVERRIDE") || !strings.Contains(unit, "\nProtectHome=yes\n") {
		err = errors.New("the unit lets the service read every home folder")
	}
	knownbug.Shows(t, "roots-service-reads-every-file", err)
}
