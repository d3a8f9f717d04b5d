package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/cli/doctor"
	"github.com/kestrel-commons/kestrel/internal/httpd/control"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func newDoctorCommand(env *environment) *cobra.Command {
	var gpu bool
	cmd := &cobra.Command{
		Use:     "doctor",
		Short:   "Check the trackers, your router, the disk and the engines",
		Example: "  kestrel doctor\n  kestrel doctor --listen :4200\n  kestrel doctor --gpu",
		Args:    takes(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			findings := examine(cmd.Context(), env, gpu)
			err := env.report(map[string]any{"findings": findings}, func(w io.Writer) {
				for _, f := range findings {
					fmt.Fprintf(w, "%s\t%s\t%s\n", f.Verdict, f.Subject, f.Found)
					if f.Advice != "" {
						fmt.Fprintf(w, "\t\t%s\n", f.Advice)
					}
				}
			})
			if slices.ContainsFunc(findings, func(f doctor.Finding) bool { return f.Verdict == doctor.Failed }) {
				return errors.Join(err, errors.New("chats will not work until the failures above are fixed"))
			}
			return err
		},
	}
	env.node.declareChatter(cmd)
	env.declareJSON(cmd)
	cmd.Flags().BoolVar(&gpu, "gpu", false, "instead, check that the GPU gives exact replies, and time it beside the CPU")
	return cmd
}

func examine(ctx context.Context, env *environment, onlyGPU bool) []doctor.Finding {
	if onlyGPU {
		return doctor.ExamineGPU(ctx, env.node.engine.llamaConfig(env.quietLog()))
	}
	findings := doctor.Examine(ctx, doctor.Config{
		Build: buildVersion(), Running: runningStatus(ctx, env), Hosted: hostedBuilds(ctx, env),
		Invite:  func() (catalog.Invite, error) { return env.dir.UpdatedInvite(env.join) },
		Stopped: env.stopReason(env.node.limits), Listen: env.node.listen,
		DataDir: string(env.dir), HeadroomBytes: int64(env.node.limits.Headroom), Llama: env.node.engine.llamaConfig(env.quietLog()),
	})
	return append(findings, checkWebServers(ctx, env)...)
}

// checkWebServers tests the web servers at which this data folder's swarm has published models, if it runs one.
func checkWebServers(ctx context.Context, env *environment) (findings []doctor.Finding) {
	folder, err := env.dir.OpenOperator()
	if err != nil || env.stopReason(env.node.limits) != "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	results := node.CheckWebServers(ctx, folder)
	for _, model := range slices.Sorted(maps.Keys(results)) {
		finding := doctor.Finding{Subject: "origin", Verdict: doctor.OK, Found: "the web server of " + model + " still has its files"}
		if err := results[model]; err != nil {
			finding.Verdict = doctor.Warning
			finding.Found = fmt.Sprintf("the web server of %s does not give it: %v", model, err)
			finding.Advice = "Volunteers can get only the slices that other volunteers hold. Fix the server, or publish the model from another address or a file."
		}
		findings = append(findings, finding)
	}
	return findings
}

// hostedBuilds returns what doctor.Config.Hosted holds.
func hostedBuilds(ctx context.Context, env *environment) map[wire.Role]string {
	builds := make(map[wire.Role]string)
	for _, role := range []wire.Role{wire.Tracker, wire.Seed} {
		running, err := reachRunningIn(ctx, env.dir.Node(role))
		var status control.Status
		if running != nil {
			status, _ = running.Status(ctx) // One that does not answer names no release.
		}
		if running != nil || err != nil {
			builds[role] = status.Build
		}
	}
	return builds
}

// runningStatus returns the status of the kestrel that is running on the data folder, or nil if none answers.
func runningStatus(ctx context.Context, env *environment) *control.Status {
	running, found := env.findRunning(ctx)
	if !found {
		return nil
	}
	status, err := running.Status(ctx)
	if err != nil {
		return nil
	}
	return &status
}
