package doctor

import (
	"context"
	"errors"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine/llama"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/ipc"
)

// ExamineGPU checks that the GPU gives exact replies, and compares its speed with the CPU's.
func ExamineGPU(ctx context.Context, cfg llama.Config) []Finding {
	cfg.SoftwareGPU = true // llama.cpp lists such a device only if GGML_VK_VISIBLE_DEVICES names it.
	device, err := llama.Probe(ctx, cfg)
	switch device {
	case "":
		return []Finding{found("gpu", Failed, "%v", err)}
	case ipc.TheCPU:
		none := found("gpu", Warning, "llama.cpp would use no GPU, so there is none to test")
		none.Advice = "A GPU needs its Vulkan driver. To try an integrated one, add --gpu-layers 99."
		return []Finding{none}
	}
	if err := llama.CheckGuard(ctx, cfg); err != nil {
		wrong := found("gpu", Failed, "%s: %v", device, err)
		wrong.Advice = "Run `kestrel config gpu-layers 0`, which keeps models off the GPU, and please report this."
		return []Finding{wrong}
	}
	findings := []Finding{found("gpu", OK, "%s gives the same replies while experts arrive as with a whole file", device)}
	onCPU := cfg
	onCPU.CPUOnly = true
	for i, where := range []string{"GPU", "CPU"} {
		findings = append(findings, timeEngine(ctx, []llama.Config{cfg, onCPU}[i], where))
	}
	return findings
}

func timeEngine(ctx context.Context, cfg llama.Config, where string) Finding {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	speed, err := llama.MeasureSpeed(ctx, cfg)
	switch {
	case errors.Is(err, context.DeadlineExceeded):
		return found("speed", Warning, "on the %s, a model of four layers is too slow to be timed in two minutes", where)
	case err != nil:
		return found("speed", Failed, "on the %s: %v", where, err)
	}
	return found("speed", OK, "on the %s, a model of four layers reads %.0f tokens a second, and writes %.0f", where, speed.Prompt, speed.Reply)
}
