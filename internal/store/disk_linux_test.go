package store

import "testing"

// /proc reports no size, as ramfs and some network disks do, and needs no mount.
func TestADiskThatReportsNoSizeIsNotFull(t *testing.T) {
	free, err := FreeBytes("/proc")
	want(t, err, nil)
	d := newMemDisk()
	d.free = free
	s := openMem(t, d, Options{CapBytes: 2 * sampleBytes, HeadroomBytes: 1 << 30})
	mustAdd(t, s, newSample(1))
	if space := s.Room.Space(); space.ShortBytes > 0 || space.LimitBytes != 2*sampleBytes {
		t.Errorf("its room is %+v", space)
	}
}
