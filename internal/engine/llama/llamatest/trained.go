package llamatest

import (
	"os"
	"path/filepath"
	"testing"
)

// Trained returns the path of a file that scripts/install-trained-models.sh makes, such as granite.gguf.
func Trained(tb testing.TB, name string) string {
	tb.Helper()
	home, err := os.UserHomeDir()
	if err != nil {
		tb.Fatal(err)
	}
	dir := filepath.Join(home, ".cache", "kestrel-tests", "trained")
	if _, err := os.Stat(filepath.Join(dir, "recipe")); err != nil {
		tb.Skip("the trained models are not installed; make test installs them if Hugging Face is in reach")
	}
	return filepath.Join(dir, name)
}
