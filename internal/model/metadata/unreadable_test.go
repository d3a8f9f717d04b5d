package metadata

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
)

func TestACatalogueThatCannotBeReadIsNotTakenForNone(t *testing.T) {
	dir := t.TempDir()
	for i, name := range []string{catalogFile, spareCatalogFile} {
		// Not even root can read a folder as a file.
		if err := os.Mkdir(filepath.Join(dir, name), 0o700); err != nil {
			t.Fatal(err)
		}
		if _, err := Open(dir, catalog.Invite{}); (err != nil) != (i == 1) {
			t.Errorf("with %d unreadable files, Open gave %v", i+1, err)
		}
	}
}
