package store

import (
	"os"
	"syscall"
	"testing"
)

func TestWhatRootStoresBelongsToTheFoldersOwner(t *testing.T) {
	const owner = 1234
	dir := t.TempDir()
	if os.Chown(dir, owner, owner) != nil {
		t.Skip("only root can give a folder away")
	}
	s := openDir(t, dir, Options{})
	header := newSample(2)
	mustAdd(t, s, newSample(1))
	want(t, s.Imports.LinkBytes(header.Slice, header.data), nil)
	want(t, s.Close(), nil)
	listing, err := os.ReadDir(dir)
	want(t, err, nil)
	for _, item := range listing {
		if info, err := item.Info(); err != nil || info.Sys().(*syscall.Stat_t).Uid != owner {
			t.Errorf("%s is not the owner's (%v)", item.Name(), err)
		}
	}
}
