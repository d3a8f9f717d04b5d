package llama_test

import (
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
)

func denseModels() []llamatest.Model {
	return []llamatest.Model{{Arch: llamatest.Mixtral, Dense: true}, {Arch: llamatest.Mixtral, Dense: true, Quantised: true, Parts: 2}}
}

func TestADenseModelsLogitsEqualTheWholeFiles(t *testing.T) {
	t.Parallel()
	checkIdentity(t, onCPU(t), theCPU, denseModels())
}

func TestADenseModelsDamagedFilesAreWrittenBack(t *testing.T) {
	t.Parallel()
	c := newLoadedChatter(t, denseModels()[0].Write(t), 0, onCPU(t))
	chat(t, c.engine, ask("Hi"))
	c.endSwarm()
	c.damageFiles(overwrite)
	c.repeatAlone(ask("Hi"))
}

func TestADenseModelBeyondTheRAMIsRefusedBeforeItIsFetched(t *testing.T) {
	t.Parallel()
	w := openWeights(t, denseModels()[0].Write(t))
	e := w.engine(t, onCPU(t))
	e.PlanFor(w.DenseBytes() - 1)
	req := ask("Hi")
	req.OnAcquire = func(slices []int) { t.Errorf("it asked for %v", slices) }
	if _, err := try(t.Context(), e, req); err == nil || !strings.Contains(err.Error(), "must be in memory at once") {
		t.Errorf("got %v", err)
	}
}
