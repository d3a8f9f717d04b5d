package autostart

import (
	"os"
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

func TestRootsServiceHasATemporaryFolder(t *testing.T) {
	if unit := (Service{Name: "kestrel-x"}).unit(true); !strings.Contains(unit, "RuntimeDirectory=\"kestrel-x\"\nEnvironment=\"TMPDIR=/run/kestrel-x\"\n") {
		t.Errorf("the unit has none that it can write in:\n%s", unit)
	}
}

func TestRootsServiceHasAFolderForSecrets(t *testing.T) {
	for _, user := range []string{"", "somebody"} {
		unit := Service{Name: "kestrel-x", User: user}.unit(true)
		for _, line := range []string{`StateDirectory="kestrel-x"`, "StateDirectoryMode=0700", `Environment="XDG_CONFIG_HOME=/var/lib/kestrel-x"`} {
			if !strings.Contains(unit, "\n"+line+"\n") {
				t.Errorf("the unit lacks %s:\n%s", line, unit)
			}
		}
	}
}

func TestRootsServiceCannotOpenADisksDevice(t *testing.T) {
	if unit := (Service{}).unit(true); !strings.Contains(unit, "\nDeviceAllow=char-* rw\n") || strings.Contains(unit, "block-") {
		t.Errorf("the unit allows block devices:\n%s", unit)
	}
}

func TestRootsServiceCannotReadOtherUsersFiles(t *testing.T) {
	unit := Service{User: "somebody"}.unit(true)
	packaged, err := os.ReadFile("../../../packaging/kestrel@.service")
	if err != nil {
		t.Fatal(err)
	}
	// The homes are empty instead of closed, and the service may listen on a low port.
	same := strings.NewReplacer("ProtectHome=yes", "ProtectHome=tmpfs", "CapabilityBoundingSet=", "CapabilityBoundingSet=CAP_NET_BIND_SERVICE")
	_, confinement, _ := strings.Cut(string(packaged), "StateDirectoryMode=0700\n")
	confinement, _, _ = strings.Cut(confinement, "[Install]")
	for line := range strings.Lines(same.Replace(confinement)) {
		if !strings.Contains(unit, "\n"+line) {
			t.Errorf("the unit lacks %s", line)
		}
	}
	if confinement == "" || strings.Contains(unit, "CAP_DAC_OVERRIDE") {
		t.Errorf("the unit is:\n%s", unit)
	}
}
