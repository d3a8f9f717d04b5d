package web

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/kestrel-commons/kestrel/internal/engine/synth"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
)

// publishWith publishes a synthetic model that claims some facts.
func publishWith(t *testing.T, swarm *nodetest.Swarm, name string, sliceBytes int, facts gguf.Facts) {
	spec := synth.DefaultSpec()
	spec.Layers = 2
	spec.Experts = 8
	spec.SliceBytes = sliceBytes
	spec.DenseBytes = 3000
	file := filepath.Join(t.TempDir(), "model.gguf")
	if err := synth.Generate(file, spec); err != nil {
		t.Fatal(err)
	}
	opts := publish.Options{Name: name, ChunkBytes: 500, Facts: func(gguf.Model) gguf.Facts { return facts }}
	if _, err := swarm.Operator.Publish(t.Context(), file, opts); err != nil {
		t.Fatal(err)
	}
}

func TestAModelsQuantisationsStandTogetherWithTheBestFitFirst(t *testing.T) {
	t.Parallel()
	swarm := nodetest.New(t)
	publishWith(t, swarm, "a:q2", 1000, gguf.Facts{Quantization: "Q2_K"})
	publishWith(t, swarm, "a:q8", 4000, gguf.Facts{Quantization: "Q8_0"})
	publishWith(t, swarm, "a:usual", 2000, gguf.Facts{Quantization: "Q4_K_M"})
	n := swarm.StartChatter(node.Config{})
	swarm.Await("the chatter hears of all", func() bool { return len(n.Metadata().Catalog().Models) == 4 })
	page := browse(t, serve(t, "", volunteerSite(n)))
	page.await("#model", "textContent", "best fit")
	page.want(`[...document.querySelector("#model").options].map((o) => o.text.replace(/[\d.]+ kB/, "SIZE")).filter((text) => text != "synthetic")`,
		"a:usual · SIZE · best fit,a:q2 · SIZE,a:q8 · SIZE")
}

func TestTheForecastGrowsWithThePrompt(t *testing.T) {
	t.Parallel()
	swarm := nodetest.Publish(t, "../../../models/fledgling.gguf", publish.Options{Name: "fledgling"})
	n := swarm.StartChatter(node.Config{})
	f, err := n.Forecast(t.Context(), "fledgling")
	long := f.ForPrompt(9000)
	if err != nil || f.ForPrompt(10).FirstTokenBytes != f.FirstTokenBytes || long.FirstTokenBytes <= f.FirstTokenBytes || long.FirstReplyBytes > swarm.Model.Bytes() {
		t.Fatalf("the forecast is %+v, and for a long prompt %+v (%v)", f, long, err)
	}
	page := browse(t, serve(t, "", volunteerSite(n)))
	page.await("#caution", "textContent", fmt.Sprintf("download %.1f MB", float64(f.FirstTokenBytes)/1e6))
	page.give("#attach-files", `new File(["word ".repeat(1800)], "long.txt")`)
	page.await("#caution", "textContent", fmt.Sprintf("download %.1f MB", float64(long.FirstTokenBytes)/1e6))
}

func TestAPictureIsShrunkAndSentOnlyToAModelThatSees(t *testing.T) {
	t.Parallel()
	swarm := nodetest.New(t)
	publishWith(t, swarm, "seeing", 1000, gguf.Facts{Sees: true})
	site := siteWith(swarm.StartChatter(node.Config{}), new(scripted))
	var request atomic.Value
	page := browse(t, serve(t, "", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut {
			body, _ := io.ReadAll(r.Body)
			request.Store(string(body))
			r.Body = io.NopCloser(bytes.NewReader(body))
		}
		site.ServeHTTP(w, r)
	})))
	page.text(`new Promise((done) => Object.assign(document.createElement("canvas"), {width: 2560, height: 100}).toBlob((png) => done(String(window.png = png))))`)
	const file = `new File([png], "wide.png", {type: "image/png"})`
	page.choose("synthetic", "0")
	page.give("#attach-files", file)
	page.await("#attach-refusal", "textContent", "cannot see pictures")

	page.choose("seeing", "0")
	page.give("#attach-files", file)
	page.await("#attached", "textContent", "wide.png")
	page.say("What is it?")
	page.await("img.file", "naturalWidth", "1280")
	swarm.Await("the page sends its request", func() bool { return request.Load() != nil })
	body := request.Load().(string)
	if !strings.Contains(body, `[{"type":"image_url","image_url":{"url":"data:image/jpeg;base64,`) || !strings.Contains(body, `{"type":"text","text":"What is it?"}]`) {
		t.Errorf("the request is %.300s", body)
	}
}

func TestThePageSaysThatTheSwarmRunsANewerVersion(t *testing.T) {
	t.Parallel()
	swarm := nodetest.New(t)
	addr := swarm.Tracker.Self().Addrs[0]
	swarm.Tracker.Close()
	swarm.StartTracker(node.Config{DataDir: swarm.TrackerDir(), Listen: addr, Build: "0.10.0+1a2b3c4d"})
	page := browse(t, serve(t, "", volunteerSite(swarm.StartChatter(node.Config{Build: "0.9.0"}))))
	page.await("#newer", "textContent", "runs Kestrel 0.10.0, which is newer")
}

func TestThePageOffersToInstallTheEngine(t *testing.T) {
	t.Parallel()
	swarm := nodetest.Publish(t, "../../../models/fledgling.gguf", publish.Options{Name: "fledgling"})
	n := swarm.StartChatter(node.Config{})
	var tries atomic.Int32
	mux := http.NewServeMux()
	mux.Handle("/", volunteerSite(n))
	Controls{
		Settings:    func(context.Context) (map[string]string, error) { return nil, nil },
		LacksEngine: func() bool { return tries.Load() < 2 },
		InstallEngine: func(context.Context) error {
			if tries.Add(1) == 1 {
				return errors.New("that needs npm")
			}
			return nil
		},
	}.Mount(mux)
	page := browse(t, serve(t, "", mux))
	page.await("#engine", "hidden.toString()", "false")
	page.do(chromedp.Click("#install"))
	page.await("#install-refusal", "textContent", "needs npm")
	page.do(chromedp.Click("#install"))
	page.await("#engine", "hidden.toString()", "true")
}
