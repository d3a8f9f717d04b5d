package chatter

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine/llama"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

func manifestOfMB(t *testing.T, megabytes int64) *manifest.Manifest {
	h := &gguf.Header{Tensors: []gguf.Tensor{{Name: "blk.0.ffn_up_exps.weight", Type: gguf.I8, Dims: []int64{megabytes, 1000, 1000}, Offset: 8}}}
	layout, err := manifest.LayOut(gguf.Model{{Header: h, Size: 8 + megabytes*1e6}}, manifest.Options{})
	if err != nil {
		t.Fatal(err)
	}
	m, err := manifest.New("m", manifest.EngineLlama, layout, make([]manifest.Hash, layout.Len()))
	if err != nil {
		t.Fatal(err)
	}
	return m
}

// beginChatWith acquires a model whose engine never starts its process.
func beginChatWith(t *testing.T, l *loadedModels, m *manifest.Manifest) (end func()) {
	_, end, err := l.acquire(m, func(m *manifest.Manifest) (*loadedModel, error) {
		return &loadedModel{engine: llama.New(llama.Config{}, m, nil)}, nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return end
}

func TestModelsStayLoadedWhileMemoryAllows(t *testing.T) {
	tiny, small, medium, huge := manifestOfMB(t, 7), manifestOfMB(t, 2000), manifestOfMB(t, 3000), manifestOfMB(t, 30_000)
	l := &loadedModels{ramBytes: 8e9, keepAlive: -1}
	defer l.close()
	for n, step := range [][]*manifest.Manifest{
		// Each step chats with its last model, and lists those that must then be loaded.
		{huge}, {huge, tiny}, {tiny, huge}, {tiny, small}, {tiny, small, medium}, {tiny, huge},
	} {
		beginChatWith(t, l, step[len(step)-1])()
		for _, m := range step {
			if _, loaded := l.describe(m); !loaded || len(l.all) != len(step) {
				t.Fatalf("after step %d, %d models are loaded, and that of %d bytes: %v", n, len(l.all), m.Bytes(), loaded)
			}
		}
	}
}

func TestAnIdleModelUnloadsWhenItsTimeIsUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := manifestOfMB(t, 7)
		l := &loadedModels{keepAlive: 10 * time.Minute}
		defer l.close()
		after := func(minutes time.Duration, want bool) {
			t.Helper()
			time.Sleep(minutes * time.Minute)
			if _, loaded := l.describe(m); loaded != want {
				t.Fatalf("loaded is %v", loaded)
			}
		}
		beginChatWith(t, l, m)()
		after(9, true)
		end := beginChatWith(t, l, m)
		after(60, true)
		end()
		after(9, true)
		after(2, false)

		end = beginChatWith(t, l, m)
		l.setKeepAlive(m, 0)
		after(1, true)
		end()
		after(0, false)

		beginChatWith(t, l, m)()
		after(9, true)
		l.setKeepAlive(m, -1)
		after(1000, true)
		l.setKeepAlive(m, 0)
		after(0, false)
	})
}
