package control

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAnExportIsRefusedIfTheOtherProcessSeesAnotherFolder(t *testing.T) {
	probe := filepath.Join(t.TempDir(), "probe.tmp")
	if takeProbe(probe) == nil {
		t.Error("a file that this process cannot see was accepted")
	}
	if err := os.WriteFile(probe, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if err := takeProbe(probe); err != nil {
		t.Error(err)
	}
}
