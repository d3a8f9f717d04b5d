package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAnExportDoesNotGoWhereItsMessagesDo(t *testing.T) {
	output, err := os.Create(filepath.Join(t.TempDir(), "model.gguf"))
	if err != nil {
		t.Fatal(err)
	}
	defer output.Close()
	cmd := newExportCommand(&environment{stdout: output})
	if err := cmd.RunE(cmd, []string{"synth", output.Name()}); err == nil || !strings.Contains(err.Error(), "prints its messages") {
		t.Errorf("the export gave %v", err)
	}
}
