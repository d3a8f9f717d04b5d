package datadir

import (
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/units"
)

func TestADonationThatIsTooSmallIsNotSaidToLackItsUnit(t *testing.T) {
	_, err := Dir(t.TempDir()).CheckDonation(10*units.KB, 0)
	if err == nil || strings.Contains(err.Error(), "unit") {
		t.Errorf("got %v", err)
	}
}
