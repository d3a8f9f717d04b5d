package manifest

import (
	"slices"
	"testing"
)

func TestSlicesAreFoundByTheirHashes(t *testing.T) {
	layout := sampleManifest(t).Layout
	for name, hashOf := range map[string]func(i int) Hash{
		"spread":        func(i int) Hash { return Sum([]byte{byte(i)}) },
		"in one bucket": func(i int) Hash { return Hash{31: byte(255 - i)} },
		"repeated":      func(i int) Hash { return Sum([]byte{byte(i % 3)}) },
	} {
		hashes := make([]Hash, layout.Len())
		for i := range hashes {
			hashes[i] = hashOf(i)
		}
		m, err := New("sample", EngineLlama, layout, hashes)
		if err != nil {
			t.Fatal(err)
		}
		for i := range 256 {
			h := hashOf(i)
			var want []Ref
			for j := range hashes {
				if hashes[j] == h {
					want = append(want, m.Ref(j))
				}
			}
			if got := m.Refs(h); !slices.Equal(got, want) || m.Contains(h) != (len(want) > 0) {
				t.Errorf("%s: hash %d is at %v, want %v", name, i, got, want)
			}
		}
	}
}

// A seed asks each of its models about each slice of all the others.
func TestLookingForAnAbsentSliceAllocatesNothing(t *testing.T) {
	m := sampleManifest(t)
	if allocs := testing.AllocsPerRun(10, func() { _, _ = m.Contains(Hash{1}), m.Refs(Hash{1}) }); allocs > 0 {
		t.Errorf("it made %v allocations", allocs)
	}
}
