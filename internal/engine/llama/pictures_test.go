package llama_test

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/libs"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
)

// showing returns a request whose first message has some pictures before its words.
func showing(req engine.Request, pictures ...engine.Picture) engine.Request {
	first := &req.Messages[0]
	first.Pictures = pictures
	var marks string
	for _, picture := range pictures {
		marks += picture.Mark()
	}
	first.Content = marks + first.Content
	return req
}

// seeing returns the engines for a model's whole file and for its slices, and counts how often the second reads its projector.
func seeing(t *testing.T, cfg llama.Config, model llamatest.Model) (whole, paged *llama.Engine, reads *int) {
	model.Tags = llamatest.PictureTags()
	path := model.Write(t)
	cfg.ProjectorFile = llamatest.Projector(t)
	paged = openWeights(t, path).engine(t, cfg)
	reads = new(int)
	paged.UseProjector(func(_ context.Context, begin func(int64) io.Writer) error {
		*reads++
		file := must(os.ReadFile(cfg.ProjectorFile))
		w := begin(int64(len(file)))
		_, errHead := w.Write(file[:100])
		_, errRest := w.Write(file[100:])
		return errors.Join(errHead, errRest)
	})
	projector := must(gguf.Open(cfg.ProjectorFile))
	t.Cleanup(func() { projector.Close() })
	whole = closing(t, llama.NewFile(cfg, path))
	whole.UseProjector(llama.ProjectorIn(projector))
	return whole, paged, reads
}

func checkPictures(t *testing.T, cfg llama.Config, model llamatest.Model) {
	whole, paged, reads := seeing(t, cfg, model)
	if chat(t, paged, ask("Hello")); *reads != 0 {
		t.Error("a chat of text has read the projector")
	}
	one, other := llamatest.Picture(1), llamatest.Picture(2)
	long := strings.Repeat("word ", 130)
	requests := []engine.Request{showing(ask(long), one), showing(ask(long), other), showing(ask(long, "Noise.", "And?"), other), showing(ask("Which?"), other, one, other)}
	var wants []outcome
	for _, req := range requests {
		chat(t, whole, ask("Something else"))
		wants = append(wants, chat(t, whole, req))
		expect(t, paged, req, wants[len(wants)-1])
	}
	if wants[0].logits == wants[1].logits || *reads != 1 {
		t.Errorf("two pictures give %v and %v, and the projector was read %d times", wants[0], wants[1], *reads)
	}
	var chats sync.WaitGroup
	for i, req := range requests {
		chats.Go(func() {
			if got, err := try(t.Context(), paged, req); got != wants[i] {
				t.Errorf("beside other chats, request %d gives %v, %v; want %v", i, got, err, wants[i])
			}
		})
	}
	chats.Wait()
}

func TestPicturesGiveTheWholeFilesLogits(t *testing.T) {
	for _, arch := range []string{llamatest.Qwen3MoE, llamatest.GPTOSS, llamatest.Qwen3Next} {
		t.Run(arch, func(t *testing.T) {
			t.Parallel()
			checkPictures(t, onCPU(t), llamatest.Model{Arch: arch, Experts: 4})
		})
	}
}

func TestALaterTurnDoesNotEncodeAPictureAgain(t *testing.T) {
	t.Parallel()
	_, paged, _ := seeing(t, onCPU(t), llamatest.Model{Arch: llamatest.Qwen3MoE})
	picture := llamatest.Picture(1)
	chat(t, paged, showing(ask("What?"), picture))
	result := must(paged.Chat(t.Context(), showing(ask("What?", "Noise.", "And?"), picture), func(engine.Piece) error { return nil }))
	if result.PromptTokens-result.CachedTokens > len("What? Noise. And?")+50 {
		t.Errorf("the next turn has %+v", result)
	}
}

func TestAPictureThatCannotBeShownIsRefusedOnlyIfItIsNeeded(t *testing.T) {
	t.Parallel()
	model := llamatest.Model{Arch: llamatest.Qwen3MoE, Tags: llamatest.PictureTags()}
	sighted, _, _ := seeing(t, onCPU(t), model)
	blind := closing(t, llama.NewFile(onCPU(t), model.Write(t)))
	want := chat(t, blind, ask(engine.Unseen("image")+"What?"))
	picture := llamatest.Picture(1)
	picture.File = picture.File[:len(picture.File)/2]
	for why, e := range map[string]*llama.Engine{"damaged": sighted, "no projector": blind} {
		picture.Needed = true
		_, err := try(t.Context(), e, showing(ask("What?"), picture))
		if _, refused := errors.AsType[*engine.RequestError](err); !refused || !strings.Contains(err.Error(), why) {
			t.Errorf("got %v, want %q", err, why)
		}
		picture.Needed = false
		expect(t, e, showing(ask("What?"), picture), want)
	}
}

func TestAModelThatSeesNeverAnswersBlind(t *testing.T) {
	t.Parallel()
	lacking := onCPU(t)
	lacking.Libraries = t.TempDir()
	for _, path := range must(filepath.Glob(filepath.Join(must(libs.Find("")), "*"))) {
		if name := filepath.Base(path); name != libs.PicturesFile {
			must(0, os.Symlink(path, filepath.Join(lacking.Libraries, name)))
		}
	}
	noLibrary, _, _ := seeing(t, lacking, llamatest.Model{Arch: llamatest.Qwen3MoE})
	if _, err := try(t.Context(), noLibrary, showing(ask("What?"), llamatest.Picture(1))); err == nil || !strings.Contains(err.Error(), "install --pictures") {
		t.Errorf("with no library for pictures, one that is not needed gives %v", err)
	}
}

func TestAPictureDoesNotWaitForAnothersDownload(t *testing.T) {
	t.Parallel()
	e := closing(t, llama.NewFile(onCPU(t), llamatest.Model{Arch: llamatest.Qwen3MoE, Tags: llamatest.PictureTags()}.Write(t)))
	file := must(os.ReadFile(llamatest.Projector(t)))
	stalled := make(chan struct{})
	resumed := make(chan struct{})
	var calls atomic.Int32
	e.UseProjector(func(_ context.Context, begin func(int64) io.Writer) error {
		w := begin(int64(len(file)))
		_, errHead := w.Write(file[:100])
		if calls.Add(1) == 1 {
			close(stalled)
			<-resumed
		}
		_, errRest := w.Write(file[100:])
		return errors.Join(errHead, errRest)
	})
	req := showing(ask("What?"), llamatest.Picture(1))
	var (
		first    outcome
		firstErr error
		waiting  sync.WaitGroup
	)
	waiting.Go(func() { first, firstErr = try(t.Context(), e, req) })
	<-stalled
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	second, err := try(ctx, e, req)
	close(resumed)
	waiting.Wait()
	if err != nil || firstErr != nil || first != second {
		t.Errorf("the stalled chat gives %v, %v, and the other %v, %v", first, firstErr, second, err)
	}
}
