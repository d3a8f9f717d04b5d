package settings

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
)

func TestSettingsThatAreSavedAtOnceAreAllKept(t *testing.T) {
	const count = 20
	path := filepath.Join(t.TempDir(), FileName)
	var saves sync.WaitGroup
	for i := range count {
		saves.Go(func() {
			if err := Save(path, map[string]string{fmt.Sprint("setting", i): "true"}); err != nil {
				t.Error(err)
			}
		})
	}
	saves.Wait()
	if text, err := os.ReadFile(path); strings.Count(string(text), "true") != count {
		t.Errorf("the file has %q (%v)", text, err)
	}
}
