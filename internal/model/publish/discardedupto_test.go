package publish

import "testing"

func TestAnEarlierDiscardDoesNotCoverAVersionThatIsRetiredAgain(t *testing.T) {
	f := newFolder(t)
	publishTiny(t, f, "a", 1)
	publishTiny(t, f, "m", 2)
	check(t, f.Withdraw("a"))
	check(t, f.Withdraw("m"))
	check(t, f.DiscardRetired())
	publishTiny(t, f, "m", 2)
	check(t, f.Withdraw("m"))
	if c := must(f.Catalog()); len(c.Retired) != 2 || c.Retired[0].Name != "a" || c.DiscardedUpTo != c.Retired[0].Manifest {
		t.Errorf("the versions %+v are discarded up to %v", c.Retired, c.DiscardedUpTo)
	}
}
