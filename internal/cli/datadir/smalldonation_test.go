package datadir

import (
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/knownbug"
	"github.com/kestrel-commons/kestrel/internal/units"
)

func TestADonationThatIsTooSmallIsNotSaidToLackItsUnit(t *testing.T) {
	var size units.Bytes
	if err := size.Set("10kB"); err != nil {
		t.Fatal(err)
	}
	_, err := Dir(t.TempDir()).CheckDonation(size, 0)
	if err != nil && !strings.Contains(err.Error(), "unit") {
		err = nil
	}
	knownbug.Shows(t, "pages-show-wrong-figures", err, "only 10000 bytes; give it a unit")
}
