//go:build linux && amd64

package child

import (
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/ipc"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/libs"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
)

func TestOtherChatsGoOnWhileATileIsEncodedAndItCanBeStopped(t *testing.T) {
	dir, err := libs.Find("")
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	check(err)
	path := llamatest.Model{Arch: llamatest.Mixtral, Dense: true, Layers: 1, Tags: llamatest.PictureTags()}.Write(t)
	m, err := load(ipc.Load{File: path, Stock: true, Settings: ipc.Settings{Libraries: dir, CPUOnly: true, Threads: 1, ContextTokens: 512}}, new(parent))
	check(err)
	const yieldsBeforeStop = 3
	yields := 0
	m.yield = func() { yields++ }
	m.cancelled = func() bool { return yields >= yieldsBeforeStop }
	m.stepAside = func(wait func()) { wait() }
	file, err := os.ReadFile(llamatest.Projector(t))
	check(err)
	check(m.receiveProjector(ipc.ProjectorPart{FileBytes: int64(len(file)), Data: file}))

	picture := llamatest.Picture(1)
	v := &viewer{model: m, pictures: map[string]engine.Picture{picture.Mark(): picture}, tiles: make(map[string]tile)}
	defer v.close()
	_, err = v.tokenize(picture.Mark(), func(string) ([]token, error) { return nil, nil })
	check(err)
	chunks := m.projector.layouts[picture.Mark()].chunks
	first := chunks[slices.IndexFunc(chunks, func(chunk []token) bool { return chunk[0].isTile() })]
	if _, err := v.encode(first, m.slots[0].context, 0); !errors.Is(err, errCancelled) || yields != yieldsBeforeStop {
		t.Errorf("the tile gave way %d times, and ended with %v", yields, err)
	}
}
