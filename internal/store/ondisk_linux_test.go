package store

import (
	"bytes"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

func TestADirectReadGivesAnyRangeOfAFile(t *testing.T) {
	data := bytes.Repeat([]byte("0123456789a"), 1000)
	path := filepath.Join(t.TempDir(), "f")
	want(t, os.WriteFile(path, data, 0o600), nil)
	f, err := os.Open(path)
	want(t, err, nil)
	defer f.Close()
	r := bypassCache(f)
	for _, span := range [][2]int{{0, 1}, {4095, 4097}, {4096, 8192}, {100, 4200}, {4200, 4300}, {4300, 9000}, {5, len(data)}, {len(data) - 1, len(data)}} {
		got := make([]byte, span[1]-span[0])
		if _, err := r.ReadAt(got, int64(span[0])); err != nil || !bytes.Equal(got, data[span[0]:span[1]]) {
			t.Errorf("bytes %v came wrong: %v", span, err)
		}
	}
	_, err = r.ReadAt(make([]byte, 2), int64(len(data)-1))
	want(t, err, io.EOF)
}

func TestAProofRestsOnTheDiskAndNotOnTheCache(t *testing.T) {
	image, drive := filepath.Join(t.TempDir(), "image"), t.TempDir()
	mount := `truncate -s 16M "$0" && mkfs.ext4 -q -b 4096 "$0" && mount -o loop "$0" "$1"`
	if out, err := exec.Command("sh", "-c", mount, image, drive).CombinedOutput(); err != nil {
		t.Skipf("no disk can be mounted: %v: %s", err, out)
	}
	t.Cleanup(func() { exec.Command("umount", "--lazy", drive).Run() })
	x := newSample(1)
	s := openDir(t, filepath.Join(drive, "slices"), Options{})
	mustAdd(t, s, x)
	asUsersFile := func() error {
		_, err := verifyInFiles(x.Slice, []string{FileOf(s.Dir(), x.Slice).Path}, linkAt(x, 0).Extents)
		return err
	}
	want(t, asUsersFile(), nil)
	want(t, s.VerifyOnDisk(x.Hash), nil)

	want(t, s.Verify(x.Hash), nil) // This leaves the file in the cache.
	raw, err := os.ReadFile(image)
	want(t, err, nil)
	flipByte(t, image, int64(bytes.Index(raw, x.data[:64])))
	if asUsersFile() == nil {
		t.Error("a seed would prove bytes that are only in memory")
	}
	want(t, s.VerifyOnDisk(x.Hash), ErrRotten)
}
