package store

import (
	"errors"
	"io"

	"github.com/kestrel-commons/kestrel/internal/durable"
)

// VisitNames calls visit with each name in a folder, in no order. Unlike os.ReadDir it never has them all in memory, which takes 30 MB
// for a large donor's slices.
func VisitNames(dir string, visit func(name string)) error {
	const atOnce = 1024
	f, err := durable.Open(dir)
	if err != nil {
		return err
	}
	defer f.Close()
	for err == nil {
		var names []string
		names, err = f.Readdirnames(atOnce)
		for _, name := range names {
			visit(name)
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
