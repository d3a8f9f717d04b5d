package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/cli/progress"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
	"github.com/kestrel-commons/kestrel/internal/node/estimate"
	"github.com/kestrel-commons/kestrel/internal/units"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// longPromptBytes is a few pages, or what a coding tool sends before the first word of its task.
const longPromptBytes = 10_000

// printForecast writes the rows of kestrel show that estimate a model's downloads, disk, memory and speed on this machine.
func printForecast(w io.Writer, f chatter.Forecast) {
	if missing := f.Model.Bytes - f.Model.LocalBytes; missing > 0 {
		fmt.Fprintf(w, "download before the first token\t%s\n", download(f, f.FirstTokenBytes))
		fmt.Fprintf(w, "download for a first reply\t%s\n", download(f, f.FirstReplyBytes))
		fmt.Fprintf(w, "download for a long prompt\t%s\n", download(f, f.ForPrompt(longPromptBytes).FirstReplyBytes))
		fmt.Fprintf(w, "download for the whole model\t%s\n", download(f, missing))
		fmt.Fprintf(w, "download speed\t%s\n", speed(f))
	}
	fmt.Fprintf(w, "disk\t%s after a reply, of %s available\n", units.Bytes(f.DiskBytes), units.Bytes(f.RoomBytes))
	fmt.Fprintf(w, "memory\tat least %s, of %s\n", units.Bytes(f.MinMemoryBytes), units.Bytes(f.MemoryBytes))
	if f.TokensPerS > 0 {
		fmt.Fprintf(w, "reply speed\t%s on the processor, once the weights are downloaded; a GPU may be faster\n", pace(f))
	}
	for _, warning := range misfits(f) {
		fmt.Fprintf(w, "warning\t%s\n", warning)
	}
}

// tellForecast tells the user, before a first chat, how much that chat will download and how long it will take.
func tellForecast(env *environment, f chatter.Forecast) {
	if f.Model.Engine == manifest.EngineSynth {
		env.note("A first chat with %s downloads at least %s of the model's %s. Later chats reuse that.",
			f.Model.Name, download(f, f.FirstReplyBytes), units.Bytes(f.Model.Bytes))
		defer env.note("This model is synthetic, for testing: its replies are meaningless words.")
	} else {
		env.note("A first chat with %s is likely to download %s before its first token, and %s by the end of its reply.\n"+
			"The whole model is %s. Later chats reuse what has been downloaded.",
			f.Model.Name, download(f, f.FirstTokenBytes), download(f, f.FirstReplyBytes), units.Bytes(f.Model.Bytes))
	}
	if f.Model.License != "" {
		env.note("The model's licence is %s.", f.Model.License)
	}
	private := env.node.private || node.MayBePrivate(env.dir.Node(wire.Chatter))
	mayFill := !private && !env.node.limits.NoFill && !env.node.limits.NoIdleFetch && f.Model.Bytes <= f.RoomBytes
	if mayFill {
		defer env.note("If the chat turns out to need most of the model, the rest is downloaded while your connection is idle; --no-fill turns that off.")
	}
	env.note("These times assume a download speed of %s. The disk has room for %s. The model needs at least %s of this machine's %s of memory.",
		speed(f), units.Bytes(f.RoomBytes), units.Bytes(f.MinMemoryBytes), units.Bytes(f.MemoryBytes))
}

// confirmFit warns of a model that is too big for this machine, and on a terminal asks whether to go on. It does so only
// before the first chat with that model, since by later chats the user has already decided.
func confirmFit(ctx context.Context, env *environment, f chatter.Forecast) error {
	warnings := misfits(f)
	if !f.First || len(warnings) == 0 {
		return nil
	}
	for _, warning := range warnings {
		env.note("Warning: %s.", warning)
	}
	if !env.canAsk() {
		return nil
	}
	answer, _ := env.ask(ctx, "Go on anyway? [y/N] ")
	if !strings.HasPrefix(answer, "y") {
		return errors.Join(ctx.Err(), errors.New("the chat was cancelled, and nothing was downloaded"))
	}
	return nil
}

// misfits returns a warning for each way in which a model is too much for this machine.
func misfits(f chatter.Forecast) (warnings []string) {
	if f.Unsupported != "" {
		return []string{f.Unsupported}
	}
	if f.Hopeless {
		const paragraphTokens = 150
		warnings = append(warnings, fmt.Sprintf("chatting with this model is hopeless on this machine: expect %s, or %s for a paragraph, because %s",
			pace(f), progress.Roughly(paragraphTokens/f.TokensPerS), bottleneck(f.Pace)))
	} else if f.Pace.DownloadS > 0 && f.FitsDisk() {
		warnings = append(warnings, "the model is larger than the room on the disk, so chats will never stop downloading")
	}
	if !f.FitsDisk() {
		warnings = append(warnings, fmt.Sprintf("a chat needs about %s of disk but there is room for %s, so weights will be fetched again and again",
			units.Bytes(f.DiskBytes), units.Bytes(f.RoomBytes)))
	}
	if !f.FitsMemory() {
		warnings = append(warnings, fmt.Sprintf("the model needs at least %s of memory but this machine has %s, so it will be very slow or fail",
			units.Bytes(f.MinMemoryBytes), units.Bytes(f.MemoryBytes)))
	}
	return warnings
}

func pace(f chatter.Forecast) string {
	switch {
	case f.TokensPerS >= 10:
		return fmt.Sprintf("about %.0f tokens a second", f.TokensPerS)
	case f.TokensPerS >= 1:
		return fmt.Sprintf("about %.1f tokens a second", f.TokensPerS)
	default:
		return fmt.Sprintf("about %.2g tokens a second (%s a token)", f.TokensPerS, progress.Roughly(1/f.TokensPerS))
	}
}

// bottleneck says where most of a token's time goes.
func bottleneck(p estimate.Pace) string {
	switch max(p.ComputeS, p.DiskS, p.DownloadS) {
	case p.DownloadS:
		return "the disk has no room for the model, and every token downloads weights again"
	case p.DiskS:
		return "the memory has no room for the model, and every token reads weights from the disk"
	default:
		return "the processor is too slow for the model"
	}
}

func download(f chatter.Forecast, bytes int64) string {
	return fmt.Sprintf("%s (about %s)", units.Bytes(bytes), progress.Roughly(float64(bytes)/float64(f.BytesPerS)))
}

func speed(f chatter.Forecast) string {
	text := fmt.Sprintf("%.3g Mbit/s", float64(f.BytesPerS)*8/1e6)
	if f.BytesPerS >= 100e6/8 {
		text = fmt.Sprintf("%d Mbit/s", f.BytesPerS*8/1e6)
	}
	if f.SpeedAssumed {
		return text + ", a guess until this machine has downloaded something"
	}
	return text
}
