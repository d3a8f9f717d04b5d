package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/cli/conversation"
	"github.com/kestrel-commons/kestrel/internal/cli/progress"
	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/reference"
	"github.com/kestrel-commons/kestrel/internal/httpd/control"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
)

func newRunCommand(env *environment) *cobra.Command {
	var (
		file, system string
		pictures     []string
		talk         conversation.Conversation
	)
	cmd := &cobra.Command{
		Use:   "run [LINK] MODEL [PROMPT]",
		Short: "Chat with a model",
		Long: `Run writes the model's reply, and nothing else, to standard output. Text that is piped in is added after the
prompt. In a terminal, with no prompt and no piped text, it starts a conversation. What you type in a
conversation is saved in the file "history" in the data folder, unless this machine is private.

If there is a prompt, and standard input is a pipe from which nothing comes for a minute, run fails. It goes on
waiting with --wait-for-input, and on Linux if it sees that another command is piped to it.

Given a swarm's link or invite, run first joins that swarm, as kestrel join does. You can then leave MODEL out
if the swarm has only one model.

A new conversation uses the newest version of the model. To use another, write MODEL@VERSION; kestrel list
shows the versions.

After its first chat at a terminal, run asks whether it may go on uploading in the background for a while, and
saves the answer as the setting keep-sharing. It never does so in a script, in private, or with a monthly-cap.

With --file, run uses a complete GGUF file on this machine instead of a swarm, and takes no MODEL. On one
machine with the same settings, the reply is the same, byte for byte.`,
		Example: `  kestrel run synth "Why do kestrels hover?"
  kestrel run synth
  kestrel run http://203.0.113.5:4100/kestrel2…/
  kestrel run synth "Summarise:" < notes.txt
  kestrel run --file synth.gguf "Why do kestrels hover?"`,
		ValidArgsFunction: completeModel(env),
		RunE: func(cmd *cobra.Command, args []string) error {
			sampling := &talk.Request.Sampling
			sampling.Temperature.Given = cmd.Flags().Changed("temperature")
			sampling.TopP.Given = cmd.Flags().Changed("top-p")
			if talk.Request.MaxTokens < 0 || sampling.Check() != nil {
				return errors.New("--max-tokens and --temperature cannot be negative, and --top-p is from 0 to 1")
			}
			talk.In = cmd.InOrStdin()
			talk.Out = env.stdout
			talk.Notes = env.stderr
			talk.Status = progress.NewLine(env.stderr)
			if system != "" {
				talk.Request.Messages = []engine.Message{{Role: "system", Content: system}}
			}
			for _, path := range pictures {
				if err := talk.Attach(path); err != nil {
					return err
				}
			}
			if env.node.engine.projector != "" && file == "" {
				return errProjectorNeedsFile
			}
			if err := takes(1, math.MaxInt)(cmd, args); err != nil && file == "" {
				return err
			}
			onlyNamesAModel := len(args) == 0 || (file == "" && len(args) == 1)
			talk.WaitForInput = talk.WaitForInput || onlyNamesAModel
			// Standard input is read before the data folder is locked, since it may be piped from another kestrel run that
			// uses the same folder.
			piped, err := talk.ReadPiped(cmd.Context())
			if err == nil {
				err = env.rereadSettings() // That may have taken long.
			}
			givenLink := file == "" && catalog.IsInvite(args[0])
			if err == nil && givenLink {
				args, err = followLink(cmd.Context(), env, args[0], args[1:], piped != "")
			}
			if err != nil {
				return err
			}
			words := args
			if file == "" {
				words = args[1:]
			}
			prompt, err := talk.Prompt(words, piped)
			if err != nil {
				return err
			}
			interactive := prompt == ""
			if interactive {
				talk.HistoryPath = historyPath(cmd.Context(), env)
				talk.IsPrivate = func() bool { return isPrivate(cmd.Context(), env) }
			}
			if file != "" {
				return runFile(cmd.Context(), env, &talk, file, prompt)
			}
			var shares bool
			err = useChatter(cmd.Context(), env, interactive, func(c control.Chatter) error {
				err := runModel(cmd.Context(), env, &talk, c, args[0], prompt)
				_, staysUp := c.(*control.Client)
				shares = err == nil && !staysUp && agreesToShare(cmd.Context(), env)
				return err
			})
			if err == nil && shares {
				linger(cmd.Context(), env)
			}
			return err
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&file, "file", "", "run this full local `GGUF` file, without any swarm")
	env.node.engine.declareProjector(cmd)
	flags.StringArrayVar(&pictures, "image", nil, "show the model the picture in this `file`, with the first message; may be repeated")
	flags.StringVar(&system, "system", "", "the system `message`")
	flags.BoolVar(&talk.WaitForInput, "wait-for-input", false, "wait for piped text even if none has come after a minute")
	flags.IntVar(&talk.Request.MaxTokens, "max-tokens", 0, "end each reply after this many tokens")
	flags.Float64Var(&talk.Request.Sampling.Temperature.Value, "temperature", 0, "sample at this temperature (default 0, or in a conversation what the model recommends)")
	flags.Float64Var(&talk.Request.Sampling.TopP.Value, "top-p", 0, "sample only from the likeliest tokens whose probabilities add up to this, from 0 to 1")
	flags.Int64Var(&talk.Request.Sampling.Seed, "seed", 0, "the random seed for sampling")
	env.node.declareChatter(cmd)
	declareKeepSharing(env, cmd)
	return cmd
}

func runFile(ctx context.Context, env *environment, talk *conversation.Conversation, path, prompt string) error {
	if err := offerEngineFor(ctx, env, path); err != nil {
		return err
	}
	e, err := reference.Open(path, env.node.engine.llamaConfig(env.quietLog()))
	if err != nil {
		return err
	}
	talk.Chat = e.Chat
	err = talk.Hold(ctx, prompt)
	return errors.Join(err, e.Close())
}

func runModel(ctx context.Context, env *environment, talk *conversation.Conversation, c control.Chatter, asked, prompt string) error {
	var forecast chatter.Forecast
	meant, err := tryName(ctx, env, c, asked, func(model string) (err error) {
		forecast, err = c.Forecast(ctx, model)
		return err
	})
	model := meant.model
	if err != nil {
		return suggestSwarm(env.dir.Swarms(env.join), model, err)
	}
	if meant.tagged {
		env.note("Using %s.", model)
	}
	if err := checkContext(env, forecast); err != nil {
		return err
	}
	forecast = forecast.ForPrompt(len(prompt))
	if forecast.Unsupported != "" {
		return errors.New(forecast.Unsupported)
	}
	if err := checkOverruled(env, forecast.Model); err != nil {
		return err
	}
	if err := offerEngine(ctx, env, forecast.Model.Engine); err != nil {
		return err
	}
	tellOfUploads(env)
	if forecast.First {
		tellForecast(env, forecast)
	}
	if err := confirmFit(ctx, env, forecast); err != nil {
		return err
	}
	if prompt == "" {
		fetched := model
		if strings.Contains(model, "~") {
			fetched = forecast.Model.Name + "@" + forecast.Model.Version
		}
		fetchWhileTyping(ctx, env, c, fetched)
	}
	talk.Chat = func(ctx context.Context, req engine.Request, emit func(engine.Piece) error) (engine.Result, error) {
		next, err := followRestart(ctx, env, c, forecast.Model)
		if err != nil {
			return engine.Result{}, err
		}
		c = next
		defer talk.Status.Follow(ctx, c.Progress)()
		name := model
		if talk.Version() != "" && !strings.Contains(model, "@") {
			name = chatter.Continuing(talk.Version())
		}
		out := chatter.Callbacks{Piece: emit, Notice: talk.Notice, Version: func(v chatter.Version) { talk.Answering(v.Ref) }}
		return chatter.Queued(ctx, out, func(ctx context.Context, out chatter.Callbacks) (engine.Result, error) {
			return c.Chat(ctx, name, meant.preset.Apply(req), out)
		})
	}
	return talk.Hold(ctx, prompt)
}

// checkOverruled returns an error if the running kestrel would ignore a setting that can change the model's replies.
func checkOverruled(env *environment, m inventory.Model) error {
	if env.overruled != "" && m.Engine == manifest.EngineLlama {
		return fmt.Errorf("--%s can change a reply, and the kestrel that is running on this data folder has another value for it; "+
			"leave that setting out, or restart that kestrel with it", env.overruled)
	}
	return nil
}

// checkContext returns an error if this command was given a context, and a preset gives the model another in the running kestrel.
func checkContext(env *environment, f chatter.Forecast) error {
	if env.given["context"] == "" || f.PresetContext == 0 || f.PresetContext == int(env.node.engine.contextTokens) {
		return nil
	}
	return fmt.Errorf("--context can change a reply, and in the kestrel that is running on this data folder a preset gives %s a context of %d; "+
		"leave that flag out, or restart that kestrel with it", f.Model.Name, f.PresetContext)
}

// followRestart returns the chatter for a conversation's next turn. That is c, unless it belongs to another kestrel that has been
// restarted. The new process must then pass the checks that the first one did.
func followRestart(ctx context.Context, env *environment, c control.Chatter, m inventory.Model) (control.Chatter, error) {
	running, isRemote := c.(*control.Client)
	if !isRemote {
		return c, nil
	}
	next, restarted := running.Successor(ctx)
	switch {
	case !restarted && !node.InUse(string(env.dir)):
		return nil, errors.New("the kestrel that this conversation worked through has ended; start `kestrel serve` in another terminal, and then type /retry")
	case !restarted:
		return c, nil
	case !bytes.Equal(next.Swarm(), running.Swarm()):
		return nil, errors.New("the kestrel that is running on this data folder is now in a different swarm, so leave and start kestrel run again")
	}
	env.overruled = ""
	if err := checkRunning(ctx, env, next); err != nil {
		return nil, err
	}
	return next, checkOverruled(env, m)
}

// fetchWhileTyping starts downloading a model's weights before the first message is sent, and tells the user so.
func fetchWhileTyping(ctx context.Context, env *environment, c control.Chatter, model string) {
	// An error is not reported here, since the first reply would meet it again and report it.
	m, err := c.FetchWhenIdle(ctx, model, inventory.GoalLikely)
	if err == nil && m.IdleGoal == inventory.GoalLikely {
		env.note("While you type and read, Kestrel fetches what your next message is likely to need; --no-idle-fetch turns that off.\n"+
			"To download the whole model, run `kestrel pull --background %s`.", m.Name)
	}
}
