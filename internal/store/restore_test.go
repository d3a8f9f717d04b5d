package store

import (
	"os"
	"slices"
	"testing"
)

func TestAWholeReplacementOfADamagedFileSurvivesAKill(t *testing.T) {
	dir := t.TempDir()
	x := newSample(1)
	path := FileOf(dir, x.Slice).Path
	want(t, os.WriteFile(path, x.data[:10], 0o600), nil)
	want(t, os.WriteFile(path+unfinishedSuffix, slices.Concat(x.data, x.hashes.Bytes()), 0o600), nil)
	s := openDir(t, dir, Options{})
	want(t, s.Sync(t.Context()), nil)
	want(t, FileOf(dir, x.Slice).Verify(), nil)
	wantReadable(t, s, x)
}
