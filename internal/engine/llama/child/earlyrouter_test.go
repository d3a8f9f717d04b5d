//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import (
	"slices"
	"testing"
)

func TestOnlyGuessesThatHaveMostlyBeenRightAreRead(t *testing.T) {
	var record trackRecord
	isAbsent := func(slice int) bool { return slice != 3 }
	for _, picked := range [][]int{{1, 3}, {2, 3}} {
		var trusted []int
		for range 2 * rememberedGuesses {
			trusted = record.next(picked, []int{1, 2, 3}, isAbsent)
		}
		if !slices.Equal(trusted, picked[:1]) {
			t.Errorf("while experts %v are picked, %v are read ahead", picked, trusted)
		}
	}
}
