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

func TestASettingIsUnsetOrSaveFails(t *testing.T) {
	for text, mayFail := range map[string]bool{"\uFEFFpaused = true\r\ncache = \"1GB\"\r\n": false, `"p\u0061used" = true`: true} {
		path := filepath.Join(t.TempDir(), FileName)
		os.WriteFile(path, []byte(text), 0o600)
		err := Save(path, map[string]string{"paused": ""})
		if left := Saved(path, "paused"); (err == nil && left != "") || (err != nil && !mayFail) {
			t.Errorf("%q still has %q, with the error %v", text, left, err)
		}
	}
}
